#include "fuse/call_inspector.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <fstream>
#include <mutex>
#include <optional>
#include <sstream>
#include <string>
#include <thread>

namespace mendfs::fuse {
namespace {

constexpr Duration kPollInterval = 20us;
constexpr int kMaxPollCount = 200000;

// The mount can receive the request before its caller sleeps.
SystemCall WaitForSystemCall(pid_t thread_id) {
  SystemCall call = ReadSystemCall(thread_id);
  for (int count = 0; call.is_running && count < kMaxPollCount; ++count) {
    std::this_thread::sleep_for(kPollInterval);
    call = ReadSystemCall(thread_id);
  }
  return call;
}

std::vector<iovec> ListReadBuffers(pid_t thread_id, const SystemCall& call) {
  const iovec argument{std::bit_cast<void*>(call.arguments[1]), call.arguments[2]};
  if (call.number == SYS_read || call.number == SYS_pread64) return {argument};
  if (call.number != SYS_readv && call.number != SYS_preadv && call.number != SYS_preadv2) return {};
  std::vector<iovec> buffers(std::min<size_t>(argument.iov_len, IOV_MAX));
  const iovec local{buffers.data(), buffers.size() * sizeof(iovec)};
  const iovec remote{argument.iov_base, local.iov_len};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) != static_cast<ssize_t>(local.iov_len)) return {};
  return buffers;
}

// Empty unless the call reads `file_id` itself, and not a file of a stacked file system.
std::optional<uint64_t> FindReadOffset(pid_t thread_id, const SystemCall& call, FileId file_id) {
  std::ifstream fields(fmt::format("/proc/{}/fdinfo/{}", thread_id, static_cast<int>(call.arguments[0])));
  uint64_t position = 0;
  uint64_t value = 0;
  std::string name;
  while (fields >> name >> value && name != "ino:") {
    if (name == "pos:") position = value;
  }
  if (value != file_id) return std::nullopt;
  const bool has_offset =
      call.number != SYS_read && call.number != SYS_readv && call.arguments[3] != UINT64_MAX;
  return has_offset ? call.arguments[3] : position;
}

struct Mapping {
  ByteRange addresses;
  uint64_t file_offset = 0;
  FileId file_id = 0;
};

std::vector<Mapping> ListWritableMappings(pid_t thread_id, dev_t device_number) {
  const std::string device = fmt::format(" {:02x}:{:02x} ", major(device_number), minor(device_number));
  std::vector<Mapping> mappings;
  std::ifstream maps(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(maps, line);) {
    if (line.find(device) == std::string::npos) continue;
    Mapping mapping;
    char separator = 0;
    std::string flags;
    std::string device_field;
    std::istringstream fields(line);
    fields >> std::hex >> mapping.addresses.begin >> separator >> mapping.addresses.end >> flags >>
        mapping.file_offset >> device_field >> std::dec >> mapping.file_id;
    if (fields && flags[1] == 'w' && flags.back() == 's' && fmt::format(" {} ", device_field) == device)
      mappings.push_back(mapping);
  }
  return mappings;
}

std::vector<MappedSegment> ListMappedSegments(pid_t thread_id, dev_t device_number, FileId file_id,
                                              ByteRange range) {
  if (thread_id == 0) return {};
  const std::vector<Mapping> mappings = ListWritableMappings(thread_id, device_number);
  if (mappings.empty()) return {};
  const SystemCall call = WaitForSystemCall(thread_id);
  const std::vector<iovec> buffers = ListReadBuffers(thread_id, call);
  const std::optional<uint64_t> read_offset = FindReadOffset(thread_id, call, file_id);
  if (!read_offset) return {};
  std::vector<MappedSegment> segments;
  for (uint64_t offset = *read_offset; const iovec& buffer : buffers) {
    const auto address = std::bit_cast<uint64_t>(buffer.iov_base);
    for (const Mapping& mapping : mappings) {
      const uint64_t begin_address = std::max(address, mapping.addresses.begin);
      const uint64_t end_address = std::min(address + buffer.iov_len, mapping.addresses.end);
      const uint64_t begin = std::max(range.begin, offset + begin_address - address);
      const uint64_t end = std::min(range.end, offset + end_address - address);
      if (begin_address >= end_address || begin >= end) continue;
      segments.push_back({mapping.file_id,
                          mapping.file_offset + address + (begin - offset) - mapping.addresses.begin,
                          begin - range.begin, end - begin});
    }
    offset += buffer.iov_len;
  }
  return segments;
}

}  // namespace

// A thread may stay blocked until after the loop has been destroyed.
struct CallInspector::LoopReference {
  std::mutex mutex;
  EventLoop* loop =
      nullptr;  // Null once the inspector has been destroyed. Only the loop's thread changes it.
};

CallInspector::CallInspector(EventLoop& loop, Signal& progress, const bool& is_stopping)
    : progress_(progress), is_stopping_(is_stopping), loop_reference_(std::make_shared<LoopReference>()) {
  loop_reference_->loop = &loop;
}

CallInspector::~CallInspector() {
  const std::lock_guard lock(loop_reference_->mutex);
  loop_reference_->loop = nullptr;
}

template <typename T>
Task<Result<T>> CallInspector::RunInThread(std::function<T()> function) {
  const auto output = std::make_shared<std::optional<T>>();
  const auto run = [function, output, reference = loop_reference_, progress = &progress_] {
    auto complete = [value = function(), output, reference, progress] {
      *output = value;
      if (reference->loop != nullptr) progress->NotifyAll();
    };
    const std::lock_guard lock(reference->mutex);
    if (reference->loop != nullptr) reference->loop->Post(std::move(complete));
  };
  if (!threads_.Run(run)) co_return MakeError(ENOMEM, "cannot start a thread to inspect the caller");
  while (!*output && !is_stopping_) co_await progress_.Wait();
  if (!*output) co_return MakeError(ENOTCONN, "the mount is stopping");
  co_return std::move(**output);
}

Task<Result<SystemCall>> CallInspector::ReadSystemCall(pid_t thread_id) {
  return RunInThread<SystemCall>([=] { return WaitForSystemCall(thread_id); });
}

Task<Result<std::vector<MappedSegment>>> CallInspector::FindMappedSegments(pid_t thread_id,
                                                                           dev_t device_number,
                                                                           FileId file_id, ByteRange range) {
  return RunInThread<std::vector<MappedSegment>>(
      [=] { return ListMappedSegments(thread_id, device_number, file_id, range); });
}

}  // namespace mendfs::fuse
