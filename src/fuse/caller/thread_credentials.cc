#include "fuse/caller/thread_credentials.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>
#include <string>

namespace mendfs::fuse {
namespace {

// The kernel's PROC_USER_INIT_INO.
constexpr ino_t kInitialUserNamespaceId = 0xEFFFFFFD;

// Only root can give another namespace than the initial one this map.
bool HasIdentityMap(pid_t thread_id, std::string_view map_name) {
  uint64_t inner_id = 0;
  uint64_t first_id = 0;
  uint64_t id_count = 0;
  std::ifstream(fmt::format("/proc/{}/{}", thread_id, map_name)) >> inner_id >> first_id >> id_count;
  return inner_id == 0 && first_id == 0 && id_count == UINT32_MAX;
}

// Returns 0 if that is unknown.
ino_t GetUserNamespaceId(pid_t thread_id) {
  struct stat status = {};
  if (stat(fmt::format("/proc/{}/ns/user", thread_id).c_str(), &status) == 0) return status.st_ino;
  // Every user may read the maps.
  return HasIdentityMap(thread_id, "uid_map") && HasIdentityMap(thread_id, "gid_map")
             ? kInitialUserNamespaceId
             : 0;
}

// `map_name` is "uid_map" or "gid_map". For a reader in another namespace, their second column has its ids.
bool IsIdMapped(pid_t thread_id, std::string_view map_name, uint32_t id) {
  std::ifstream map(fmt::format("/proc/{}/{}", thread_id, map_name));
  for (uint64_t inner_id = 0, first_id = 0, id_count = 0; map >> inner_id >> first_id >> id_count;) {
    if (first_id <= id && id < first_id + id_count) return true;
  }
  return false;
}

std::vector<uint32_t> ParseIds(std::istream& fields) { return {std::istream_iterator<uint32_t>(fields), {}}; }

// `index` counts from the field after the command name. See proc(5).
std::optional<uint64_t> ReadStatField(pid_t thread_id, size_t index) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", thread_id)), line, '\0');
  std::istringstream rest(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields{std::istream_iterator<std::string>(rest), {}};
  return index < fields.size() ? std::optional<uint64_t>(std::stoull(fields[index])) : std::nullopt;
}

}  // namespace

bool IsProcOfOwnNamespace() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
}

bool IsThreadOfProcess(pid_t thread_id, pid_t process_id) {
  return tgkill(process_id, thread_id, 0) == 0 || errno == EPERM;
}

std::optional<pid_t> ReadProcessId(pid_t thread_id) {
  if (!IsProcOfOwnNamespace()) return std::nullopt;
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  for (std::string name, line; status >> name && std::getline(status, line);) {
    if (name == "Tgid:") return std::stoi(line);
  }
  return std::nullopt;
}

std::optional<ThreadCredentials> ThreadCredentials::Read(pid_t thread_id, uint32_t user_id,
                                                         uint32_t group_id) {
  if (thread_id == 0 || !IsProcOfOwnNamespace()) return std::nullopt;
  ThreadCredentials credentials;
  credentials.thread_id_ = thread_id;
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  for (std::string name, line; status >> name && std::getline(status, line);) {
    if (name == "Uid:" || name == "Gid:") {
      // The last id is the one for file systems.
      std::istringstream fields(line);
      const std::vector<uint32_t> ids = ParseIds(fields);
      if (ids.empty() || ids.back() != (name == "Uid:" ? user_id : group_id)) break;
    } else if (name == "Groups:") {
      std::istringstream fields(line);
      credentials.group_ids_ = ParseIds(fields);
    } else if (name == "CapEff:" && std::istringstream(line) >> std::hex >> credentials.capability_mask_) {
      return credentials;
    }
  }
  return std::nullopt;
}

bool ThreadCredentials::HasSupplementaryGroup(uint32_t group_id) const {
  return std::ranges::find(group_ids_, group_id) != group_ids_.end();
}

bool ThreadCredentials::HasCapability(Capability capability, std::optional<Permissions> file) const {
  if ((capability_mask_ >> static_cast<unsigned>(capability) & 1U) == 0) return false;
  const ino_t namespace_id = GetUserNamespaceId(thread_id_);
  if (!file || namespace_id == kInitialUserNamespaceId) return namespace_id == kInitialUserNamespaceId;
  return namespace_id == GetUserNamespaceId(getpid()) ||
         (IsIdMapped(thread_id_, "uid_map", file->user_id) &&
          (file->group_id == kAnyGroupId || IsIdMapped(thread_id_, "gid_map", file->group_id)));
}

bool IsThreadDying(pid_t thread_id) {
  constexpr size_t kFlagsIndex = 6;
  constexpr uint64_t kExitingFlag = 0x4;  // The kernel's PF_EXITING.
  if (thread_id == 0 || !IsProcOfOwnNamespace()) return false;
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  std::string line;
  bool has_address_space = false;
  for (std::string name; status >> name && std::getline(status, line);) {
    has_address_space |= name == "VmSize:";
    if (name == "SigPnd:" && (std::stoull(line, nullptr, 16) & (1U << (SIGKILL - 1U))) != 0) return true;
  }
  // An exit releases the address space before it closes files. A read of "stat" would wait for a running
  // execve, which may wait for this mount.
  if (has_address_space) return false;
  return (ReadStatField(thread_id, kFlagsIndex).value_or(0) & kExitingFlag) != 0;
}

std::optional<Duration> ReadThreadAge(pid_t thread_id) {
  constexpr size_t kStartTimeIndex = 19;
  const std::optional<uint64_t> start_tick_count = ReadStatField(thread_id, kStartTimeIndex);
  if (!start_tick_count) return std::nullopt;
  timespec uptime{};
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  const Duration tick = Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
  return std::chrono::ceil<Duration>(std::chrono::seconds(uptime.tv_sec) +
                                     std::chrono::nanoseconds(uptime.tv_nsec)) -
         tick * static_cast<int64_t>(*start_tick_count);
}

bool HasPendingSignal(pid_t thread_id) {
  if (thread_id == 0 || !IsProcOfOwnNamespace()) return false;
  uint64_t pending_mask = 0;
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  for (std::string name, line; status >> name && std::getline(status, line);) {
    uint64_t mask = 0;
    std::istringstream(line) >> std::hex >> mask;
    if (name == "SigPnd:" || name == "ShdPnd:") pending_mask |= mask;
    if (name == "SigBlk:") return (pending_mask & ~mask) != 0;
  }
  return false;
}

SystemCall ReadSystemCall(pid_t thread_id) {
  // Of /proc/PID/syscall: the number, six arguments, the stack pointer and the program counter. See proc(5).
  constexpr size_t kStackPointerIndex = 7;
  if (thread_id == 0 || !IsProcOfOwnNamespace()) return {};
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/syscall", thread_id)), line);
  std::istringstream words(line);
  const std::vector<std::string> fields{std::istream_iterator<std::string>(words), {}};
  if (fields.size() <= kStackPointerIndex) return {.is_running = line == "running"};
  if (std::stoull(fields[kStackPointerIndex], nullptr, 0) <= UINT32_MAX) return {};
  SystemCall call{.number = std::stoll(fields.front())};
  for (size_t index = 0; index < call.arguments.size(); ++index)
    call.arguments[index] = std::stoull(fields[index + 1], nullptr, 0);
  return call;
}

}  // namespace mendfs::fuse
