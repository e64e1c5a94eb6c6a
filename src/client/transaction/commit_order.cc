#include "client/transaction/commit_order.h"

#include "client/permissions.h"

namespace mendfs {

CommitOrder::Turn::~Turn() {
  unlink();
  const auto position = order_.queues_.find(key_);
  if (position->second.empty()) {
    order_.queues_.erase(position);
  } else {
    position->second.front().started_.NotifyAll();
  }
}

Task<std::unique_ptr<CommitOrder::Turn>> CommitOrder::WaitForTurn(const Credentials& credentials,
                                                                  const Inode& directory, const Key& key) {
  if (!IsRemovalRestricted(credentials, directory)) co_return nullptr;
  auto turn = std::make_unique<Turn>(*this, key);
  IntrusiveList<Turn>& queue = queues_[key];
  queue.push_back(*turn);
  if (&queue.front() != turn.get()) co_await turn->started_.Wait();
  co_return turn;
}

}  // namespace mendfs
