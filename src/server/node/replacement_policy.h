// Decides from surveys which member a server outside the sets should replace. Safety does not depend on it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/health/cluster_survey.h"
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

class ReplacementPolicy {
 public:
  ReplacementPolicy(const ClusterSurvey& survey, Duration replace_after)
      : survey_(survey), replace_after_(replace_after), absences_(survey.GetMemberCount()) {}

  // To be called after each complete survey.
  void ObserveSurvey(TimePoint now);
  // So many members have been silent at once that the cause is probably not their disks.
  bool IsLimited() const { return now_ < limit_end_time_; }
  // Those with a dead disk come first.
  std::vector<Replacement> ListDueReplacements() const;

 private:
  struct Absence {
    MemberId member_id = 0;
    TimePoint start_time;
    // Restarts while no member of the set answers, because this server may be the one that is cut off.
    TimePoint confirmed_start_time;
  };

  const ClusterSurvey& survey_;
  Duration replace_after_;
  std::vector<std::optional<Absence>> absences_;  // By member index.
  TimePoint now_;
  TimePoint limit_end_time_ = TimePoint::min();
};

}  // namespace mendfs
