// The connections that have output at the end of a turn.
#pragma once

#include <boost/asio/thread_pool.hpp>
#include <memory>

#include "base/task.h"

namespace mendfs {

// A flush is one call of each method, in this order.
class FlushTarget : public AutoUnlinkHook {
 public:
  virtual ~FlushTarget() = default;
  // Moves the output to the flush buffer. Returns an owner of this object.
  virtual std::shared_ptr<FlushTarget> BeginFlush() = 0;
  // May run on another thread. Meanwhile tasks and I/O handlers may run.
  virtual void WriteOutput() = 0;
  virtual void EndFlush() = 0;
};

class FlushQueue {
 public:
  void Add(FlushTarget& target) {
    if (!target.is_linked()) targets_.push_back(target);
  }

  // Both first complete the flushes that StartFlushes has begun.
  void FlushAll();
  // Like FlushAll, but leaves the writes to another thread if there are enough of them.
  void StartFlushes();

 private:
  struct SharedWrites;

  std::shared_ptr<FlushTarget> BeginFirstFlush();
  void FinishStartedFlushes();

  IntrusiveList<FlushTarget> targets_;
  std::shared_ptr<SharedWrites> writes_;              // Of the started flushes.
  std::unique_ptr<boost::asio::thread_pool> writer_;  // Started by its first use.
};

}  // namespace mendfs
