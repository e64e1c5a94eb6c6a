#include "client/transaction/settle_queue.h"

#include "client/projects/late_labels.h"
#include "client/session.h"
#include "client/transaction/materialize.h"
#include "client/transaction/settle.h"

namespace mendfs {
namespace {

constexpr size_t kMaxUnfinishedCount = 16384;
// A server starts the requests of a connection in their order, so a call waits for every creation that is
// being settled on its set. See journal/repair-latency.md.
constexpr size_t kMinCreationWorkerCount = 4;
// Settling takes more rounds than the call that creates the file.
constexpr size_t kCreationWorkersPerCall = 2;
constexpr size_t kFinishTimeCount = 251;  // A prime, because it divides file ids.

}  // namespace

SettleQueue::SettleQueue(Session& session)
    : session_(session),
      finish_times_(kFinishTimeCount, TimePoint::min()),
      work_added_(session.scheduler),
      work_finished_(session.scheduler) {}

void SettleQueue::CountReceipts(FileId file_id, int change) {
  if (file_id == 0) return;
  auto& count = receipt_counts_[file_id];
  count += change;
  if (count != 0) return;
  receipt_counts_.erase(file_id);
  finish_times_[file_id % kFinishTimeCount] = session_.scheduler.GetTime();
}

bool SettleQueue::MayHaveAffected(FileId file_id, TimePoint start_time) const {
  return Affects(file_id) || finish_times_[file_id % kFinishTimeCount] >= start_time;
}

void SettleQueue::CountForFiles(const Receipt& receipt, int change) {
  CountReceipts(receipt.renamed_file_id, change);
  if (receipt.displaced_link) CountReceipts(receipt.displaced_link->file_id, change);
}

void SettleQueue::AddReceipt(const Key& commit_key, Receipt receipt) {
  if (unfinished_count_ >= kMaxUnfinishedCount) return;
  ++unfinished_count_;
  CountReceipts(GetFileId(commit_key), 1);
  CountForFiles(receipt, 1);
  receipts_[commit_key].push_back(std::move(receipt));
  work_added_.NotifyAll();
}

void SettleQueue::AddCreation(FileId file_id) {
  creations_.emplace_back(session_.scheduler.GetTime() + session_.cluster.timing.GetCreationSettleDelay(),
                          file_id);
  work_added_.NotifyAll();
}

void SettleQueue::ExpediteCreation(FileId file_id) {
  creations_.emplace_front(TimePoint::min(), file_id);
  work_added_.NotifyAll();
}

Task<> SettleQueue::Run() {
  while (true) {
    if (receipts_.empty() && creations_.empty()) co_await work_added_.Wait();
    co_await session_.scheduler.Sleep(session_.cluster.timing.client_settle_delay);
    // A slow write and rename settle the creation themselves.
    StartBatch(session_.scheduler.GetTime() - session_.cluster.peak_delay.ExtendTimeout({}));
  }
}

void SettleQueue::StartBatch(TimePoint creation_deadline) {
  for (auto& [key, receipts] : std::exchange(receipts_, {}))
    tasks_.Spawn(SettleReceiptsOfKey(key, std::move(receipts)));
  while (!creations_.empty() && creations_.front().first <= creation_deadline) {
    const auto [due_time, file_id] = creations_.front();
    creations_.pop_front();
    if (!session_.local_creations.contains(file_id)) continue;
    DueCreations& due = due_creations_[session_.cluster.GetSetOfKey(MakeInodeKey(file_id)).GetIndex()];
    const bool is_expedited = due_time == TimePoint::min();
    due.file_ids.insert(is_expedited ? due.file_ids.begin() : due.file_ids.end(), file_id);
    if (due.worker_count < GetCreationWorkerLimit() || is_expedited || creation_deadline == kNoDeadline)
      tasks_.Spawn(SettleDueCreations(due));
  }
}

size_t SettleQueue::GetCreationWorkerLimit() const {
  return std::max(kMinCreationWorkerCount,
                  kCreationWorkersPerCall * session_.cluster.tracer.calls.GetCount());
}

Task<> SettleQueue::SettleDueCreations(DueCreations& due) {
  ++due.worker_count;
  do {
    const FileId file_id = due.file_ids.front();
    due.file_ids.pop_front();
    if (session_.local_creations.contains(file_id)) co_await SettleCreation(file_id);
  } while (!due.file_ids.empty() && due.worker_count <= GetCreationWorkerLimit());
  --due.worker_count;
}

Task<> SettleQueue::SettleReceiptsOfKey(Key commit_key, std::vector<Receipt> receipts) {
  bool has_other_label = false;
  const Result<> applied = co_await ApplyReceipts(session_, commit_key, receipts, &has_other_label);
  // The files need not wait for the commit key, which may be contended.
  for (const Receipt& receipt : receipts) CountForFiles(receipt, -1);
  work_finished_.NotifyAll();
  if (applied && co_await WaitForLabelChecks(session_, commit_key)) {
    std::ignore = co_await (has_other_label ? SettleKey(session_, commit_key)
                                            : DropReceipts(session_, commit_key, receipts));
  }
  CountReceipts(GetFileId(commit_key), -static_cast<int>(receipts.size()));
  unfinished_count_ -= receipts.size();
  work_finished_.NotifyAll();
}

Task<> SettleQueue::SettleCreation(FileId file_id) {
  const LocalCreation local = session_.local_creations.at(file_id);
  ++unfinished_count_;
  Result<> result = co_await Materialize(session_, local.entry_key, file_id, local.creation);
  if (result && co_await WaitForLabelChecks(session_, local.entry_key))
    result = co_await DropCreation(session_, local.entry_key, file_id);
  // An open handle depends on the local copy until the inode exists.
  if (result) {
    session_.local_creations.erase(file_id);
  } else {
    AddCreation(file_id);
  }
  --unfinished_count_;
  work_finished_.NotifyAll();
}

Task<> SettleQueue::Flush(FileId file_id) {
  if (!Affects(file_id)) co_return;
  StartBatch(TimePoint::min());
  // Later receipts may keep arriving for a hot file, so the wait is bounded.
  const TimePoint deadline = session_.scheduler.GetTime() + session_.cluster.timing.round_timeout;
  while (Affects(file_id) && co_await work_finished_.Wait(deadline)) StartBatch(TimePoint::min());
}

Task<> SettleQueue::Drain() {
  StartBatch(kNoDeadline);
  const TimePoint deadline = session_.scheduler.GetTime() + session_.cluster.timing.round_timeout;
  while (unfinished_count_ > 0 && co_await work_finished_.Wait(deadline)) StartBatch(TimePoint::min());
}

}  // namespace mendfs
