// Decides from surveys which member a server outside the sets should replace. Safety does not depend on it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/health/cluster_survey.h"
#include "server/node/slow_member_tracker.h"
#include "server/storage/store.h"

namespace mendfs {

struct Replacement {
  size_t member_index = 0;
  JoinCause cause = JoinCause::kSilence;
};

bool IsReachedByVotingPeer(const ClusterSurvey& survey, size_t member_index);
// The member cannot become a voter by itself, or the connections to or from both of its voting peers fail.
bool IsAbsent(const ClusterSurvey& survey, size_t member_index);
// A member of the set reports keys that it refuses.
bool HasLostKeys(const ClusterSurvey& survey, size_t set_index);
// The capacity that a disk with `space` needs for the data of the member's set.
uint64_t ComputeRequiredBytes(const ClusterSurvey& survey, size_t member_index, const StoreSpace& space);
// The part of the capacity that other files leave to `store`.
uint64_t ComputePossibleBytes(const Store& store);
// Fails with the reason why a server with `store` in `failure_domain` cannot replace the member now.
Result<> CheckReplacement(const ClusterSurvey& survey, size_t member_index, const Store& store,
                          const std::string& failure_domain);
// The further condition for a replacement without an operator. See IsSpareTooSmall.
Result<> CheckHeadroom(const ClusterSurvey& survey, size_t member_index, const Store& store);

class ReplacementPolicy {
 public:
  ReplacementPolicy(const ClusterSurvey& survey, const Timing& timing)
      : survey_(survey), timing_(timing), histories_(survey.GetMemberCount()) {}

  // To be called after each complete survey.
  void ObserveSurvey(TimePoint now);
  // So many members have been silent, flapping or slow at once that they probably have a common cause.
  bool IsLimited() const { return now_ < limit_end_time_; }
  // Those with a dead disk come first.
  std::vector<Replacement> ListDueReplacements() const;
  // False if the reason for a claim has ended.
  bool IsStillNeeded(const Replacement& replacement) const;

 private:
  // Those of one member that follow each other within Timing::GetStableDuration.
  struct Absences {
    uint32_t count = 0;
    bool is_current = false;
    TimePoint end_time;  // Of the latest poll without the member.
    Duration total_duration{};
    // The next two restart while no member of the set answers, because this server may be the one that is cut
    // off.
    Duration confirmed_duration{};
    TimePoint confirmed_start_time;  // Of the latest absence.
  };

  struct MemberHistory {
    MemberId member_id = 0;
    Absences absences;
    SlowMemberTracker slowness;
  };

  void ObserveAbsence(size_t member_index, bool is_absent, Duration elapsed_time);
  bool CountsTowardLimit(const MemberHistory& history) const;
  // Otherwise the earlier absences of the member may be those of its whole set.
  bool HasStablePeers(size_t member_index) const;
  std::optional<JoinCause> FindDueCause(size_t member_index) const;

  const ClusterSurvey& survey_;
  const Timing& timing_;
  std::vector<MemberHistory> histories_;  // By member index.
  TimePoint now_;
  TimePoint limit_end_time_ = TimePoint::min();
};

}  // namespace mendfs
