#include "server/heal/membership/external_witness.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "protocol/assigned_numbers.h"
#include "rpc/server_connection.h"

namespace mendfs {
namespace {

// A row of Table::kMetadata. It is stored in this encoding.
struct WitnessedPosition {
  HistoryId adoption_id = 0;
  PeerPosition known;
};

constexpr size_t kMaxConcurrentCandidateCount = 8;

std::string_view GetHostOfAddress(std::string_view address) { return address.substr(0, address.rfind(':')); }

bool IsServerInSet(const Membership& membership, size_t server_index) {
  return std::ranges::count(membership.members, server_index, &Member::server_index) > 0;
}

// In random order. If all members share one host, as in a local cluster, so may the witness.
std::vector<Member> ListWitnessCandidates(HealContext& context) {
  const ClusterMap& map = context.GetCluster().map;
  const Membership& membership = context.replica.identity.GetMetadata().membership;
  std::set<std::string, std::less<>> member_hosts;
  for (const Member& member : membership.members)
    member_hosts.emplace(GetHostOfAddress(member.GetAddress(map)));
  std::vector<Member> candidates;
  for (uint32_t index = 0; index < map.GetServerCount(); ++index) {
    const std::string& address = map.GetServerAddress(index);
    if (!map.IsServerRemoved(index) && !IsServerInSet(membership, index) &&
        (member_hosts.size() == 1 || !member_hosts.contains(GetHostOfAddress(address))))
      candidates.push_back({.server_index = index, .address = address});
  }
  // A few are all asked at once.
  for (size_t count = candidates.size(); count > kMaxConcurrentCandidateCount; --count)
    std::swap(candidates[context.scheduler.DrawRandom() % count], candidates[count - 1]);
  return candidates;
}

// A peer's hello announces only durable positions too.
Task<WitnessStartRequest> MakeWitnessRequest(Replica& replica, bool is_shutdown) {
  const PeerHeader header = replica.identity.MakeHeader();
  const WitnessStartRequest request{.member_index = header.member_index,
                                    .member_id = header.member_id,
                                    .adoption_id = replica.identity.GetMetadata().own_adoption_id,
                                    .boot_id = header.boot_id,
                                    .boot_position = header.boot_position,
                                    .position = header.position,
                                    .is_shutdown = is_shutdown};
  co_await replica.WaitUntilDurable();
  co_return request;
}

}  // namespace

Task<std::optional<Member>> RegisterExternalWitness(HealContext& context, const PeerStatuses& peer_statuses) {
  Replica& replica = context.replica;
  std::vector<Member> candidates = ListWitnessCandidates(context);
  // An older program would start with the check of one peer.
  if (candidates.empty() || !context.GetCluster().IsFeatureLevelUsable(kNextFeatureLevel) ||
      replica.identity.GetState() == ReplicaState::kStalled ||
      replica.store.GetLogEvidence().state != LogState::kComplete)
    co_return std::nullopt;
  std::set<std::string> peer_domains;
  for (const std::optional<ServerStatus>& status : peer_statuses) {
    if (status) peer_domains.insert(status->failure_domain);
  }
  peer_domains.erase("");
  std::optional<Member> witness;
  Signal finished(context.scheduler);
  size_t running_count = 0;
  const auto ask_candidates = [&]() -> Task<> {
    ++running_count;
    while (!candidates.empty() && !witness) {
      const Member candidate = std::move(candidates.back());
      candidates.pop_back();
      ServerConnection server(context.GetCluster(), candidate.server_index, candidate.address);
      const Result<ServerStatus> status = co_await server.Call(StatusRequest{}, replica.timing.round_timeout);
      if (!status || peer_domains.contains(status->failure_domain)) continue;
      const WitnessStartRequest request = co_await MakeWitnessRequest(replica, /*is_shutdown=*/true);
      if (co_await server.Call(request, replica.timing.disk_stall_timeout) == StartVerdict::kCurrent &&
          !witness)
        witness = candidate;
    }
    --running_count;
    finished.NotifyAll();
  };
  TaskScope calls;
  for (size_t count = 0; count < kMaxConcurrentCandidateCount; ++count) calls.Spawn(ask_candidates());
  const TimePoint deadline = context.scheduler.GetTime() + replica.timing.quorum_timeout;
  while (!witness && running_count > 0 && context.scheduler.GetTime() < deadline)
    co_await finished.Wait(deadline);
  co_return witness;
}

Task<ExternalAnswer> AskExternalWitness(HealContext& context) {
  Identity& identity = context.replica.identity;
  const std::optional<Member> witness = identity.GetMetadata().external_witness;
  // A spare that has joined the set must not count twice.
  if (!witness || IsServerInSet(identity.GetMetadata().membership, witness->server_index)) co_return {};
  const WitnessStartRequest request = co_await MakeWitnessRequest(context.replica, /*is_shutdown=*/false);
  ServerConnection server(context.GetCluster(), witness->server_index, witness->address);
  const Result<StartVerdict> verdict =
      co_await server.Call(request, context.replica.timing.disk_stall_timeout);
  if (verdict == StartVerdict::kRolledBack) {
    CountBranch("external witness detects a rollback");
    identity.Stop(
        {ESTALE, fmt::format("server {} has seen a later state of this directory", witness->server_index)});
  }
  if (verdict != StartVerdict::kCurrent) co_return {};
  CountBranch("external witness checks a start");
  co_return {.has_checked = true, .has_stored = request.position > request.boot_position};
}

Task<StartVerdict> WitnessStart(Store& store, WitnessStartRequest request) {
  const std::string key = fmt::format("witness {}", request.member_index);
  std::vector<RowKey> rows{{Table::kMetadata, key}};
  const RowPins pins = co_await store.PinRows(std::move(rows));
  const std::optional<std::string> row = store.Get(Table::kMetadata, key);
  const WitnessedPosition stored = row ? DecodeTrusted<WitnessedPosition>(*row) : WitnessedPosition();
  const bool is_known =
      row && stored.known.member_id == request.member_id && stored.adoption_id == request.adoption_id;
  if (!is_known && !request.is_shutdown) co_return StartVerdict::kUnknown;
  if (is_known && stored.known.boot_id != request.boot_id && request.boot_position < stored.known.position)
    co_return StartVerdict::kRolledBack;
  if (!is_known || (request.position > stored.known.position &&
                    (request.is_shutdown || IsEnabled(SafetyRule::kExternalWitnessStoresStart)))) {
    const WitnessedPosition current{request.adoption_id,
                                    {request.member_id, request.boot_id, request.position}};
    store.InsertOrReplace(Table::kMetadata, key, Encode(current), row.has_value());
  }
  co_await store.WaitUntilDurable(store.GetPosition());
  co_return StartVerdict::kCurrent;
}

}  // namespace mendfs
