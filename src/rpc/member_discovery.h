// Finds the members of a set whose known addresses have all been replaced. Every member is a server of the
// configuration, and reports the membership of its set.
#pragma once

#include <cstddef>
#include <set>

#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

class ReplicaSet;

class MemberDiscovery {
 public:
  MemberDiscovery(ReplicaSet& set, size_t set_index) : set_(set), set_index_(set_index) {}

  // Asks the servers in the background, unless the last search was recent. Between two searches it retries
  // those that have not answered, because they may be starting.
  void StartSearch();

 private:
  bool AreAllChannelsFailing() const;
  // The server is a known member, and has refused the connection for that member index.
  bool HasOtherMemberIndex(size_t server_index) const;
  // The initial member at `member_index` is asked for its slot map before the full search.
  bool IsMapSource(size_t member_index) const;
  Task<> SearchServers(bool is_retry);
  Task<> AskServer(size_t server_index);

  ReplicaSet& set_;
  size_t set_index_;
  Duration pause_{};
  TimePoint next_search_time_ = TimePoint::min();
  TimePoint retry_time_ = TimePoint::min();
  std::set<size_t> answered_indexes_;  // Of the servers, since the last search began.
  TaskScope search_;
};

}  // namespace mendfs
