#include "server/heal/open_file_exchange.h"

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentFetches = 16;

TimePoint GetCallDeadline(const HealContext& context) {
  return context.scheduler.GetTime() + context.replica.timing.round_timeout;
}

Task<Result<>> CopyClient(HealContext& context, size_t peer_index, ClientSummary summary,
                          bool allows_starting) {
  OpenFileTable& table = context.open_files;
  // Each batch has a bucket, so a client that keeps changing its files cannot prolong the copy.
  for (size_t batch_count = 0; batch_count < kOpenFileBucketCount; ++batch_count) {
    const FetchOpenFilesRequest request{summary.client_id, table.GetVersions(summary.client_id),
                                        allows_starting};
    const auto buckets =
        co_await CallReplica(context.GetPeers(), peer_index, request, GetCallDeadline(context));
    if (!buckets) co_return MakeError(EAGAIN);
    if (buckets->empty()) break;
    CountBranch("open files copied from a peer");
    // At the limits of the table the clock must keep running, because only that expires other clients.
    if (!table.Merge(summary.client_id, summary.sequence, Duration(summary.silence_nanoseconds), *buckets,
                     ReportSource::kPeer))
      break;
  }
  co_return {};
}

}  // namespace

Task<bool> CopyOpenFiles(HealContext& context, size_t peer_index, bool allows_starting) {
  const Outcome<ListClientsRequest::Reply> summaries = co_await CallReplica(
      context.GetPeers(), peer_index, ListClientsRequest{allows_starting}, GetCallDeadline(context));
  if (!summaries) co_return false;
  TaskGroup fetches(context.scheduler);
  for (const ClientSummary& summary : *summaries) {
    if (fetches.HasFailed() || !context.open_files.MergeSummary(summary)) continue;
    co_await fetches.WaitUntilBelow(kMaxConcurrentFetches);
    fetches.Spawn(CopyClient(context, peer_index, summary, allows_starting));
  }
  co_return (co_await fetches.Join()).has_value();
}

Task<> ExchangeOpenFiles(HealContext& context, size_t peer_index) {
  const Duration interval = context.quorum_clock.GetEvidenceInterval();
  while (true) {
    const TimePoint start_time = context.scheduler.GetTime();
    context.open_files.SaveChanges();
    const LogPosition position = context.replica.store.GetPosition();
    const bool is_copied = co_await CopyOpenFiles(context, peer_index);
    co_await context.replica.store.WaitUntilDurable(position);
    if (!is_copied) context.open_files.RecordMissedExchange();
    if (is_copied && context.replica.identity.IsVoting()) {
      context.quorum_clock.RecordEvidence(start_time, context.scheduler.GetTime());
      context.open_files.EraseSilentClients();
      context.open_files.AggregateSilentClients();
    }
    co_await context.scheduler.SleepUntil(start_time + interval);
  }
}

}  // namespace mendfs
