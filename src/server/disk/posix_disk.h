// A Disk on a directory of a local file system.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "server/disk/file.h"
#include "server/storage/disk.h"

namespace mendfs {

class EventLoop;

// The entries that a PosixDisk creates in its directory.
inline constexpr std::string_view kVolumeName = "mendfs-store";
inline constexpr std::string_view kSetAsideName = "mendfs-set-aside";
inline constexpr std::string_view kQuarantineName = "mendfs-unknown";

// Creates `directory` if it is absent. Fails with EBUSY while a PosixDisk or another caller holds the lock.
Result<File> LockDirectory(const std::filesystem::path& directory);

// Creates `directory` on first use, and locks it from then until destruction. Entries of `directory` whose
// names do not start with "mendfs-" are never touched. `loop` must outlive the disk, and the disk its stores.
class PosixDisk final : public Disk {
 public:
  PosixDisk(EventLoop& loop, std::filesystem::path directory);
  ~PosixDisk() override;

  Task<Result<std::unique_ptr<Volume>>> OpenVolume() override;
  Task<Result<std::vector<std::string>>> ReadOwnerLabels() override;
  Task<Result<>> WriteOwnerLabel(std::string label) override;
  Task<Result<>> SetVolumeAside() override;
  Task<Result<>> DeleteSetAsideVolumes() override;
  Task<Result<std::vector<std::string>>> ListSetAsideSegments() override;
  Task<Result<std::string>> ReadSetAsideSegment(std::string path, bool skips_damage) override;
  Task<Result<>> DeleteSetAsideSegment(std::string path) override;
  Task<Result<std::string>> QuarantineVolume() override;

 private:
  struct State;

  // Runs `job` off the loop's thread, with the directory locked.
  Task<Result<>> RunLocked(std::function<Result<>()> job);
  // Moves the volume into the subdirectory `parent_name`. Returns its new path.
  Task<Result<std::string>> MoveVolume(std::string_view parent_name);

  EventLoop& loop_;
  const std::filesystem::path directory_;
  std::unique_ptr<State> state_;
};

}  // namespace mendfs
