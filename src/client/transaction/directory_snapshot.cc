#include "client/transaction/directory_snapshot.h"

#include "base/test_hooks.h"
#include "client/projects/project_cache.h"

namespace mendfs {

bool IsDirectoryReadOutdated(Session& session, TimePoint read_time) {
  return session.scheduler.GetTime() - read_time >=
             session.cluster.peak_delay.ExtendTimeout(GetProjectDelay(session.cluster.timing)) &&
         IsEnabled(SafetyRule::kSlowCallRereadsDirectory);
}

}  // namespace mendfs
