// The progress of the slot moves of a whole cluster. It needs only the client key.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/session.h"
#include "cluster/layout.h"
#include "protocol/move_messages.h"

namespace mendfs {

struct SetProgress {
  size_t set_index = 0;
  SetState state = SetState::kActive;
  size_t target_slot_count = 0;
  std::optional<MoveStatus> moves;  // Empty unless a member votes.
  // Two members have the current layout and exactly the set's target slots, and nothing left to release.
  bool is_settled = false;

  // An estimate from the set's share of slots. REQUIRES: `moves`.
  uint64_t EstimateBytesToMove() const;
};

struct RebalanceStatus {
  uint64_t layout_version = 0;
  bool is_paused = false;
  std::vector<SetProgress> sets;  // Without the removed ones.
  // The sums over the sets that have answered.
  uint64_t slots_to_move = 0;
  uint64_t moving_count = 0;
  uint64_t slots_to_release = 0;
  uint64_t bytes_to_move = 0;
  uint64_t moved_bytes = 0;                 // Since the servers that move them have started.
  std::optional<double> remaining_seconds;  // An estimate. Empty unless slots are moving.

  bool IsDone() const;
  // Why sets make no progress.
  std::vector<std::string> ListObstacles() const;
};

std::string_view GetSetStateName(SetState state);

// Fails if no server votes.
Task<Result<RebalanceStatus>> FetchRebalanceStatus(Session& session);
// Returns once no set is joining, and nothing is left to move or release. Outages prolong the wait. Calls
// `report` with each status before that.
Task<Result<>> WaitForRebalance(Session& session, std::function<void(const RebalanceStatus&)> report = {});

}  // namespace mendfs
