// Orders the operations of one session that may replace or remove one name in a sticky directory. Each would
// otherwise replace the file whose owner the others have just read. Safety does not depend on it.
#pragma once

#include <map>
#include <memory>

#include "base/scheduler.h"
#include "base/task.h"
#include "client/credentials.h"
#include "protocol/value.h"

namespace mendfs {

class CommitOrder {
 public:
  // Its destruction starts the next turn.
  class Turn : public AutoUnlinkHook {
   public:
    Turn(CommitOrder& order, Key key) : order_(order), key_(std::move(key)), started_(order.scheduler_) {}
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

   private:
    friend class CommitOrder;

    CommitOrder& order_;
    Key key_;
    Signal started_;
  };

  explicit CommitOrder(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns null at once unless the sticky bit of `directory` restricts the caller. Has no timeout, because
  // each operation has one. Servers fence an intent that waits, so the caller places its intents afterwards,
  // and keeps the turn for all its attempts. PublishFile saves a round by placing its first intent before,
  // and retries if that is fenced. REQUIRES: the caller is in no queue of operations.
  Task<std::unique_ptr<Turn>> WaitForTurn(const Credentials& credentials, const Inode& directory,
                                          const Key& key);

 private:
  Scheduler& scheduler_;
  std::map<Key, IntrusiveList<Turn>> queues_;
};

}  // namespace mendfs
