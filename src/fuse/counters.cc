#include "fuse/counters.h"

#include <fuse_lowlevel.h>
#include <linux/fuse.h>

#include <array>
#include <nlohmann/json.hpp>

namespace mendfs::fuse {
namespace {

constexpr auto kOperations = std::to_array<std::pair<fuse_opcode, std::string_view>>({
    {FUSE_LOOKUP, "lookup"},
    {FUSE_GETATTR, "getattr"},
    {FUSE_SETATTR, "setattr"},
    {FUSE_READLINK, "readlink"},
    {FUSE_SYMLINK, "symlink"},
    {FUSE_MKNOD, "mknod"},
    {FUSE_MKDIR, "mkdir"},
    {FUSE_UNLINK, "unlink"},
    {FUSE_RMDIR, "rmdir"},
    {FUSE_RENAME, "rename"},
    {FUSE_LINK, "link"},
    {FUSE_OPEN, "open"},
    {FUSE_READ, "read"},
    {FUSE_WRITE, "write"},
    {FUSE_STATFS, "statfs"},
    {FUSE_RELEASE, "release"},
    {FUSE_FSYNC, "fsync"},
    {FUSE_SETXATTR, "setxattr"},
    {FUSE_GETXATTR, "getxattr"},
    {FUSE_LISTXATTR, "listxattr"},
    {FUSE_REMOVEXATTR, "removexattr"},
    {FUSE_FLUSH, "flush"},
    {FUSE_OPENDIR, "opendir"},
    {FUSE_READDIR, "readdir"},
    {FUSE_RELEASEDIR, "releasedir"},
    {FUSE_GETLK, "getlk"},
    {FUSE_SETLK, "setlk"},
    {FUSE_CREATE, "create"},
    {FUSE_FALLOCATE, "fallocate"},
    {FUSE_LSEEK, "lseek"},
    {FUSE_COPY_FILE_RANGE, "copy_file_range"},
    {FUSE_RENAME2, "rename"},
    {FUSE_SETLKW, "setlk"},
});

constexpr auto kNamesByOpcode = [] {
  std::array<std::string_view, FUSE_COPY_FILE_RANGE + 1> names;
  names.fill("other");
  for (const auto& [opcode, name] : kOperations) names[opcode] = name;
  return names;
}();

}  // namespace

std::string_view GetOperationName(const Adapter& adapter) {
  const uint32_t opcode = static_cast<const fuse_in_header*>(adapter.request_buffer->mem)->opcode;
  return kNamesByOpcode[opcode < kNamesByOpcode.size() ? opcode : 0];
}

std::string FormatCounters(const CallTracer& tracer) {
  nlohmann::json report;
  for (const auto& [operation, counters] : tracer.GetCountersByOperation()) {
    report[operation] = {{"calls", counters.call_count},
                         {"errors", counters.error_count},
                         {"slow_calls", counters.slow_call_count},
                         {"requests", counters.request_count},
                         {"total_nanoseconds", counters.latency.total_nanoseconds},
                         {"latency_buckets", counters.latency.counts}};
  }
  return report.dump() + "\n";
}

}  // namespace mendfs::fuse
