// What the moves, the releases and the resolver of one replica share.
#pragma once

#include <array>
#include <map>

#include "protocol/move_messages.h"
#include "register/set_registers.h"
#include "server/heal/heal_context.h"
#include "server/heal/moves/capacity_limiter.h"
#include "server/heal/moves/set_readiness.h"

namespace mendfs {

// No move starts unless all three members vote, and clients ask this one last.
inline constexpr size_t kMoverReplicaIndex = kReplicaCount - 1;

// One attempt to move a slot.
struct MoveIdentity {
  Slot slot = 0;
  MoveId move_id = 0;
  size_t source_index = 0;
  size_t destination_index = 0;
};

enum class ImportPriority : uint8_t {
  kBulk,    // Paced, over the connections of heal, and to all three replicas.
  kUrgent,  // Clients may be waiting. It uses other connections, and waits only for a quorum.
};

class MoveContext {
 public:
  explicit MoveContext(HealContext& heal)
      : heal(heal), scheduler(heal.scheduler), timing(heal.replica.timing) {}

  size_t GetOwnSetIndex() const { return heal.replica.identity.GetSetIndex(); }
  ClusterClient& GetCluster() { return heal.GetSession().cluster; }
  ReplicaSet& GetSet(size_t set_index, ImportPriority priority = ImportPriority::kUrgent);
  // For the gates of that set.
  SetRegisters& GetRegisters(size_t set_index);
  // Above the ballots of all records that the mover has received. REQUIRES: `set` is from GetSet.
  Ballot MakeBallot(const ReplicaSet& set);
  size_t GetTargetSet(Slot slot);
  bool IsPaused();

  HealContext& heal;
  Scheduler& scheduler;
  const Timing& timing;
  SetReadiness readiness{heal};
  CapacityLimiter bulk_limiter{scheduler, kMaxBulkBytes};
  CapacityLimiter seal_limiter{scheduler, kMaxSealCount};
  std::array<size_t, kReplicaCount> forwarded_bytes{};  // In flight, by source replica.
  MoveStatus counters;                                  // Only its sums and maxima.

 private:
  static constexpr size_t kMaxBulkBytes = size_t{32} << 20U;  // In flight, of all slots.
  // The seals of a batch of slots would otherwise wait for each other.
  static constexpr size_t kMaxSealCount = 32;

  std::map<size_t, SetRegisters> registers_;
};

}  // namespace mendfs
