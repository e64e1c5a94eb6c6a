// Keeps a member's layout and slot map current and stored, and activates its set after `set add`. It sends
// nothing in a cluster whose layout has never changed. See journal/layout-gossip.md.
#pragma once

#include "server/heal/heal_context.h"
#include "server/node/stored_layout.h"

namespace mendfs {

class LayoutGossip {
 public:
  explicit LayoutGossip(HealContext& context);

  Task<> Run();
  LayoutRecorder& GetRecorder() { return recorder_; }

 private:
  // Each ClusterClient of the server learns from its own replies.
  static Task<> ForwardChanges(ClusterClient& source, ClusterClient& destination);
  Task<> SaveChanges();
  Task<> PollRegister();
  Task<> VisitServers();
  Task<> ActivateOwnSet();
  Task<> LeaveRemovedSet();

  HealContext& context_;
  ClusterClient& cluster_ = context_.GetSession().cluster;
  LayoutRecorder recorder_;
  TaskScope tasks_;
};

}  // namespace mendfs
