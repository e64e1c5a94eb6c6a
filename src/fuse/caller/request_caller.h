// Decides when the kernel's permission check of a request stands, and otherwise tells who the caller is.
// See journal/permissions.md.
#pragma once

#include <absl/container/inlined_vector.h>
#include <fuse_lowlevel.h>

#include <optional>
#include <vector>

#include "client/credentials.h"
#include "fuse/adapter.h"
#include "fuse/caller/thread_credentials.h"

namespace mendfs::fuse {

// The user and group nobody.
inline constexpr uint32_t kSquashedId = 65534;

// Its functions must not be called after the reply.
class RequestCaller final : public KernelCaller {
 public:
  RequestCaller(Adapter& adapter, fuse_req_t handle, NodeId node_id);

  // Adds the second directory of a rename or link.
  void AddCheckedNode(NodeId node_id) { node_ids_.push_back(node_id); }
  // Adds a name that the request removes, replaces or moves.
  void AddCheckedEntry(const NodeLocation& location) { locations_.push_back(location); }
  // The directories that the kernel may have found at the name that the request removes or replaces.
  void SetTargetDirectories(std::vector<FileId> file_ids) { target_directory_ids_ = std::move(file_ids); }
  // The argument of the latest call of AllowsDisplacement.
  FileId GetDisplacedId() const { return displaced_id_; }
  TimePoint GetArrivalTime() const { return arrival_time_; }
  // A WRITE request says whether the caller has CAP_FSETID.
  void SetKeepsSetidBits(bool keeps_setid_bits) { keeps_setid_bits_ = keeps_setid_bits; }

  std::optional<bool> HasSupplementaryGroup(uint32_t group_id) override;
  std::optional<bool> HasCapability(Capability capability, std::optional<Permissions> file) override;
  bool WasCheckedAgainst(const Permissions& permissions) override;
  bool ReliesOnOwnerCheck(const Permissions& permissions) override;
  bool ReliesOnKernelCheck() override;
  bool ReliesOnEntryCheck(FileId file_id) override;
  bool AllowsDisplacement(FileId displaced_id) override;

  // True for root on a mount with "-o root_squash". It has no supplementary group and no capability, and no
  // check of the kernel stands for it.
  bool IsSquashed() const { return is_squashed_; }
  // True if a check has needed the groups or capabilities of a thread that /proc does not show.
  bool IsUnknown() const { return has_read_thread_ && !thread_; }
  // Follows a denial. Returns true if only the kernel can decide, once a new check of its own would stand.
  Task<bool> WaitForNewCheck();

 private:
  const std::optional<ThreadCredentials>& GetThread();
  // The time from which a request that arrives has been checked against the current state of its nodes.
  TimePoint GetNodesCurrentTime() const;
  TimePoint GetEntriesCurrentTime();

  Adapter& adapter_;
  fuse_req_t handle_;
  TimePoint arrival_time_;
  bool is_squashed_;
  absl::InlinedVector<NodeId, 2> node_ids_;
  absl::InlinedVector<NodeLocation, 2> locations_;
  std::vector<FileId> target_directory_ids_;
  FileId displaced_id_ = 0;
  std::optional<bool> keeps_setid_bits_;
  bool has_read_thread_ = false;
  std::optional<ThreadCredentials> thread_;
};

}  // namespace mendfs::fuse
