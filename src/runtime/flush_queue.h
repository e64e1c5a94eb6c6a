// The connections that have output at the end of a turn.
#pragma once

#include <absl/functional/function_ref.h>

#include <boost/asio/thread_pool.hpp>
#include <memory>
#include <optional>

#include "base/task.h"

namespace mendfs {

// A flush is one call of each method, in this order.
class FlushTarget : public AutoUnlinkHook {
 public:
  virtual ~FlushTarget() = default;
  // Moves the output to the flush buffer. Returns an owner of this object.
  virtual std::shared_ptr<FlushTarget> BeginFlush() = 0;
  // May run on another thread. Meanwhile tasks may run, but no I/O handler.
  virtual void WriteOutput() = 0;
  virtual void EndFlush() = 0;
};

class FlushQueue {
 public:
  void Add(FlushTarget& target) {
    if (!target.is_linked()) targets_.push_back(target);
  }

  void FlushAll();
  // Calls `work` after the flushes have begun. If there are enough of them, another thread writes meanwhile.
  void FlushDuring(absl::FunctionRef<void()> work);

 private:
  std::shared_ptr<FlushTarget> BeginFirstFlush();

  IntrusiveList<FlushTarget> targets_;
  std::optional<boost::asio::thread_pool> writer_;  // Started by its first use.
};

}  // namespace mendfs
