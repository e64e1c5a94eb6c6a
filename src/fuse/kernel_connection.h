// A mounted libfuse session.
#pragma once

#include <fuse_lowlevel.h>

#include <filesystem>
#include <memory>
#include <optional>

#include "base/result.h"
#include "fuse/adapter.h"
#include "fuse/mount.h"

namespace mendfs::fuse {

enum class ReceiveOutcome : uint8_t { kStartedRequest, kNoRequest, kUnmounted };

class KernelConnection {
 public:
  static Result<std::unique_ptr<KernelConnection>> Mount(Adapter& adapter, const MountOptions& options);
  static Result<> CheckOptions(const MountOptions& options);
  KernelConnection(const KernelConnection&) = delete;
  KernelConnection& operator=(const KernelConnection&) = delete;
  // Unmounts, unless the mount point now leads to another file system. REQUIRES: the adapter's requests are
  // finished or will never resume.
  ~KernelConnection();

  // Calls then fail with ENOTCONN, as after a crash, and do not reach the local directory.
  void SkipUnmount() { is_unmount_skipped_ = true; }
  // Readable when the kernel has a request or has unmounted.
  int GetDescriptor() const { return fuse_session_fd(session_); }
  // Never blocks. A started request runs in the adapter's task group.
  Result<ReceiveOutcome> ReceiveRequest();

 private:
  KernelConnection(const Adapter& adapter, fuse_session* session) : adapter_(adapter), session_(session) {}

  Result<> MountSession(const std::filesystem::path& directory);

  const Adapter& adapter_;
  fuse_session* session_;
  fuse_buf buffer_ = {};
  std::filesystem::path mount_point_;
  std::optional<dev_t> device_number_;
  bool is_unmount_skipped_ = false;
};

}  // namespace mendfs::fuse
