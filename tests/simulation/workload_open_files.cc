// The action of Workload that keeps a file open, and the check that only a silent client loses one.
#include <sys/stat.h>

#include "client/inodes.h"
#include "simulation/workload.h"

namespace mendfs {
namespace {

// As in production. A shorter lifetime may end before a client has replaced a dead connection.
constexpr int kMinRoundsPerOrphanLifetime = 5;
constexpr int kPollCount = 16;

}  // namespace

Task<> Workload::RunOpenHandle(Client& client) {
  using enum OperationType;
  const Duration start_time = silences_.GetTime();
  const RecordedOperation* lookup = co_await Execute(client, DrawOperation(kLookUp));
  if (!lookup->attributes || !S_ISREG(lookup->attributes->mode)) co_return;
  const FileId file_id = lookup->attributes->file_id;
  Session& session = client.process.GetSession();
  const std::shared_ptr<void> handle = session.KeepOpen(file_id);
  Duration duration = DrawPause();
  if (remaining_long_handle_count_ > 0 && random_.DrawChance(0.5)) {
    --remaining_long_handle_count_;
    co_await Execute(client, {.type = kUnlink, .location = lookup->location});
    duration = 2 * (timing_.orphan_lifetime + timing_.server_settle_delay + timing_.round_timeout);
  }
  // An unreported file is safe from outages of the servers only.
  const bool has_long_lifetime =
      timing_.orphan_lifetime >= kMinRoundsPerOrphanLifetime * timing_.round_timeout;
  const auto is_safe_unreported = [&] {
    return fault_level_ == FaultLevel::kNone ||
           (has_long_lifetime && silences_.SumSince(start_time) < timing_.orphan_lifetime / 4);
  };
  bool is_reported = false;
  for (int count = 0; count < kPollCount; ++count) {
    co_await client.process.host.Sleep(duration / kPollCount);
    const bool is_early = silences_.GetTime() - start_time < timing_.orphan_lifetime / 2;
    is_reported |= (is_early || is_safe_unreported()) && session.open_files.IsReported(file_id);
  }
  // The read would not see a loss at the end of an outage. Some outages last as long as the workload.
  const Duration deadline = silences_.GetTime() + 2 * timing_.GetSilenceLimit();
  while (silences_.GetTime() < deadline && HasErrorCode(co_await ReadInode(session, file_id), EROFS))
    co_await client.process.host.Sleep(timing_.round_timeout);
  const RecordedOperation* read =
      co_await Execute(client, {.type = kRead, .file_id = file_id, .length = kMaxAtomicBytes});
  const bool is_safe = is_safe_unreported() || (is_reported && silences_.SumSince(start_time) <
                                                                   timing_.silent_client_lifetime * 3 / 4);
  if (read->error_code == ESTALE && lookup->attributes->link_count > 0 && is_safe && availability_)
    availability_ = MakeViolation(EAGAIN, "an open file was deleted", *read);
}

}  // namespace mendfs
