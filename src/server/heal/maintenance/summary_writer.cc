#include "server/heal/maintenance/summary_writer.h"

#include "client/directory/directory_summary.h"

namespace mendfs {

Task<Outcome<EmptyReply>> SummaryWriter::WriteSummaries(const PublishSummariesRequest& request) {
  std::vector<std::shared_ptr<Batch>> batches;
  for (const SummaryUpdate& update : request.updates) {
    std::shared_ptr<Batch>& batch = open_batches_[update.directory_id];
    if (batch == nullptr) {
      batch = std::make_shared<Batch>(context_.scheduler);
      writes_.Spawn(WriteBatch(update.directory_id, batch));
    }
    batch->stamps.push_back(update.stamp);
    batches.push_back(batch);
  }
  for (const std::shared_ptr<Batch>& batch : batches) {
    if (!batch->is_stored.has_value()) co_await batch->finished.Wait();
    if (batch->is_stored != true) co_return tl::unexpected(Status::kBusy);
  }
  co_return EmptyReply{};
}

Task<> SummaryWriter::WriteBatch(FileId directory_id, std::shared_ptr<Batch> batch) {
  // While requests queue here, the replicas store an accept far apart, and no reader gets a lease in between.
  const Replica& replica = context_.replica;
  Scheduler& scheduler = context_.scheduler;
  const Duration delay = replica.timing.summary_batch_delay;
  const TimePoint deadline = scheduler.GetTime() + replica.queue_delay.ExtendTimeout(delay);
  do {
    co_await scheduler.Sleep(delay);
  } while (scheduler.GetTime() < deadline &&
           replica.queue_delay.GetRecordTime() > scheduler.GetTime() - replica.timing.summary_interval / 2);
  open_batches_.erase(directory_id);
  batch->is_stored = (co_await StoreStamps(context_.GetSession(), directory_id, batch->stamps)).has_value();
  batch->finished.NotifyAll();
}

}  // namespace mendfs
