#include "client/detached_task.h"

#include <memory>

namespace mendfs {
namespace {

struct Completion {
  explicit Completion(Scheduler& scheduler) : signal(scheduler) {}

  Signal signal;
  bool is_finished = false;
};

Task<> RunAsCall(Session& session, Task<> task, std::shared_ptr<Completion> completion) {
  const CallContext call(session.cluster.tracer.calls);
  co_await task;
  completion->is_finished = true;
  completion->signal.NotifyAll();
}

Task<> WaitUnlessInOutage(Session& session, FileId file_id, Task<> task) {
  const auto completion = std::make_shared<Completion>(session.scheduler);
  const TraceId trace_id = session.scheduler.GetTraceId();
  session.background_tasks.Spawn(RunAsCall(session, std::move(task), completion));
  session.scheduler.SetTraceId(trace_id);
  if (completion->is_finished) co_return;
  OutageWait outage(session.cluster, MakeInodeKey(file_id), completion->signal);
  while (!completion->is_finished && !outage.IsConfirmed()) co_await completion->signal.Wait();
}

}  // namespace

Task<> DetachInOutage(Session& session, FileId file_id, Task<> task) {
  if (!session.cluster.timing.WaitsForOutages()) return task;
  return WaitUnlessInOutage(session, file_id, std::move(task));
}

}  // namespace mendfs
