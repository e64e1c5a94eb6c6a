#include "shared_tree.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <cerrno>

#include "frame_load/frame.h"

namespace farm_load {

std::string MakeShotPath(size_t index, size_t depth) {
  constexpr size_t kSequenceCount = 4;
  std::string path = fmt::format("shows/film/seq{}/shot{}", index % kSequenceCount, index);
  for (size_t level = 5; level <= depth; ++level) path += fmt::format("/level{}", level);
  return path;
}

uint64_t ComputeFrameId(const std::string& path) { return XXH3_64bits(path.data(), path.size()); }

std::string FindAbsenceError(const std::string& mount_point, const std::string& path) {
  struct stat attributes{};
  if (stat(fmt::format("{}/{}", mount_point, path).c_str(), &attributes) == 0) return "unexpected_file";
  return errno == ENOENT ? "" : frame_load::FormatErrno("stat");
}

}  // namespace farm_load
