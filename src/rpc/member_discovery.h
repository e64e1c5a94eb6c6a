// Finds the members of a set whose known addresses have all been replaced. Every member is a server of the
// configuration, and reports the membership of its set.
#pragma once

#include <cstddef>

#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

class ReplicaSet;

class MemberDiscovery {
 public:
  MemberDiscovery(ReplicaSet& set, size_t set_index) : set_(set), set_index_(set_index) {}

  // Asks the servers in the background, unless the cluster has no spares or the last search was recent.
  void StartSearch();

 private:
  Task<> SearchServers();
  Task<> AskServer(size_t server_index);

  ReplicaSet& set_;
  size_t set_index_;
  Duration pause_{};
  TimePoint next_search_time_ = TimePoint::min();
  TaskScope search_;
};

}  // namespace mendfs
