// Runs operations on the production client and records them in a history.
#pragma once

#include <cstddef>

#include "base/task.h"
#include "client/session.h"
#include "simulation/history.h"
#include "simulation/kernel_cache.h"
#include "support/simulation.h"

namespace mendfs {

class Recorder {
 public:
  // Operations on names run as `user_id`. Any user but root meets the sticky bit of the root directory.
  explicit Recorder(Simulation& simulation, uint32_t user_id = 0)
      : simulation_(simulation), user_id_(user_id) {}

  // Returns the recorded operation with its outcome. If cancelled, the outcome stays unknown.
  Task<const RecordedOperation*> Execute(Session& session, RecordedOperation request,
                                         KernelCache* kernel = nullptr);

  const History& GetHistory() const { return history_; }
  EventIndex GetNextEventIndex() const { return next_event_index_; }

 private:
  Simulation& simulation_;
  uint32_t user_id_;
  History history_;
  EventIndex next_event_index_ = 0;
};

}  // namespace mendfs
