#include "client/projects/name_creators.h"

#include "client/projects/project_cache.h"

namespace mendfs {
namespace {

constexpr size_t kMinRememberedNameCount = 8192;

}  // namespace

void RecordNameCreator(Session& session, const Credentials& credentials, const Inode& directory,
                       OperationId link_id) {
  if (directory.project_id == 0 || credentials.thread_id == 0) return;
  auto& [recent, earlier] = session.projects->name_creators;
  if (recent.size() >= kMinRememberedNameCount) earlier = std::exchange(recent, {});
  recent[link_id.clock] = credentials.thread_id;
}

bool IsNameCreator(const Session& session, const Credentials& credentials, OperationId link_id) {
  if (link_id.proposer != session.proposer.GetId()) return false;
  return credentials.thread_id == 0 ||
         std::ranges::any_of(session.projects->name_creators, [&](const auto& creators) {
           const auto creator = creators.find(link_id.clock);
           return creator != creators.end() && creator->second == credentials.thread_id;
         });
}

}  // namespace mendfs
