// The faults of FaultInjector that need spares.
#include "base/test_hooks.h"
#include "simulation/fault_injector.h"
#include "tools/admin/replace_server.h"
#include "tools/admin/wait_for_heal.h"

namespace mendfs {

// The operator installs an empty disk, before or after a spare has taken over.
Task<> FaultInjector::KillDisk(size_t server_index) {
  SimulatedServer& server = cluster_.servers[server_index];
  if (scenario_.spare_use == SpareUse::kNone) co_return co_await WipeDisk(server_index);
  server.disk.FailNextReads(SIZE_MAX);
  server.Crash(DrawCrashType());
  server.Start();
  co_await administrator_.host.Sleep(random_.DrawOneOf({2, 5, 20}) * scenario_.cluster.timing.round_timeout);
  server.Crash(DrawCrashType());
  server.disk.Wipe();
  server.disk.FailNextReads(0);
  server.Start();
}

// Any one disk may be lost meanwhile. The replacement of a learner would be a second fault, so replacements
// take turns.
Task<> FaultInjector::ReplaceLiveServer(size_t server_index) {
  if (scenario_.spare_use == SpareUse::kNone || std::exchange(is_replacing_, true)) co_return;
  Session& session = administrator_.GetSession();
  if (co_await ReplaceBySpare(session, server_index, std::nullopt)) CountBranch("operator replaces a server");
  MENDFS_CHECK(co_await WaitForHeal(session));
  is_replacing_ = false;
}

}  // namespace mendfs
