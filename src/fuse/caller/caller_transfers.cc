#include "fuse/caller/caller_transfers.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/aio_abi.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <climits>
#include <fstream>
#include <map>
#include <sstream>
#include <string>
#include <thread>

namespace mendfs::fuse {
namespace {

constexpr std::chrono::microseconds kPollInterval(20);
constexpr int kMaxPollCount = 200000;
constexpr size_t kMaxAioRequestCount = 65536;
// RWF_NOAPPEND, which Debian 12's headers lack.
constexpr uint64_t kNoAppendFlag = 0x20;
constexpr uint64_t kCurrentOffset = UINT64_MAX;

struct Transfer {
  bool is_write = false;
  int descriptor = -1;
  uint64_t offset = kCurrentOffset;
  uint64_t flags = 0;
  std::vector<iovec> buffers;
};

// Returns no element if the memory cannot be read.
template <typename T>
std::vector<T> ReadArray(pid_t thread_id, uint64_t address, size_t count) {
  std::vector<T> elements(count);
  const iovec local{elements.data(), count * sizeof(T)};
  const iovec remote{std::bit_cast<void*>(address), local.iov_len};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) != static_cast<ssize_t>(local.iov_len)) return {};
  return elements;
}

std::vector<iovec> ListBuffers(pid_t thread_id, bool is_vectored, uint64_t address, uint64_t count) {
  if (!is_vectored) return {{std::bit_cast<void*>(address), count}};
  return ReadArray<iovec>(thread_id, address, std::min<uint64_t>(count, IOV_MAX));
}

// io_submit performs its requests one by one, and does not show which one it has reached.
std::vector<Transfer> ListAioTransfers(pid_t thread_id, const SystemCall& call) {
  std::vector<Transfer> transfers;
  const size_t count = std::min<uint64_t>(call.arguments[1], kMaxAioRequestCount);
  for (const uint64_t address : ReadArray<uint64_t>(thread_id, call.arguments[2], count)) {
    for (const iocb& request : ReadArray<iocb>(thread_id, address, 1)) {
      const int opcode = request.aio_lio_opcode;
      const bool is_write = opcode == IOCB_CMD_PWRITE || opcode == IOCB_CMD_PWRITEV;
      const bool is_vectored = opcode == IOCB_CMD_PREADV || opcode == IOCB_CMD_PWRITEV;
      if (!is_write && !is_vectored && opcode != IOCB_CMD_PREAD) continue;
      transfers.push_back({is_write, static_cast<int>(request.aio_fildes),
                           static_cast<uint64_t>(request.aio_offset),
                           static_cast<uint64_t>(request.aio_rw_flags),
                           ListBuffers(thread_id, is_vectored, request.aio_buf, request.aio_nbytes)});
    }
  }
  return transfers;
}

std::vector<Transfer> ListCallTransfers(pid_t thread_id, const SystemCall& call) {
  const auto is_one_of = [&](std::initializer_list<int64_t> numbers) {
    return std::ranges::count(numbers, call.number.value_or(-1)) > 0;
  };
  if (call.number == SYS_io_submit) return ListAioTransfers(thread_id, call);
  const bool is_write = is_one_of({SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2});
  if (!is_write && !is_one_of({SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2})) return {};
  const bool has_flags = is_one_of({SYS_preadv2, SYS_pwritev2});
  const bool has_offset = !is_one_of({SYS_read, SYS_write, SYS_readv, SYS_writev});
  const bool is_vectored = !is_one_of({SYS_read, SYS_write, SYS_pread64, SYS_pwrite64});
  return {{is_write, static_cast<int>(call.arguments[0]), has_offset ? call.arguments[3] : kCurrentOffset,
           has_flags ? call.arguments[5] : 0,
           ListBuffers(thread_id, is_vectored, call.arguments[1], call.arguments[2])}};
}

// Empty unless the descriptor is one of `file_id` itself, and not of a stacked file system's file.
std::optional<uint64_t> FindPosition(pid_t thread_id, int descriptor, FileId file_id) {
  std::ifstream fields(fmt::format("/proc/{}/fdinfo/{}", thread_id, descriptor));
  uint64_t position = 0;
  uint64_t value = 0;
  std::string name;
  while (fields >> name >> value && name != "ino:") {
    if (name == "pos:") position = value;
  }
  return value == file_id ? std::optional(position) : std::nullopt;
}

std::vector<Transfer> ListFileTransfers(pid_t thread_id, const SystemCall& call, FileId file_id,
                                        bool is_write) {
  std::vector<Transfer> transfers;
  std::map<int, std::optional<uint64_t>> positions;  // By descriptor.
  for (Transfer& transfer : ListCallTransfers(thread_id, call)) {
    if (transfer.is_write != is_write) continue;
    const auto [position, is_new] = positions.try_emplace(transfer.descriptor);
    if (is_new) position->second = FindPosition(thread_id, transfer.descriptor, file_id);
    if (!position->second) continue;
    if (transfer.offset == kCurrentOffset) transfer.offset = *position->second;
    transfers.push_back(std::move(transfer));
  }
  return transfers;
}

uint64_t GetTransferLength(const Transfer& transfer) {
  uint64_t length = 0;
  for (const iovec& buffer : transfer.buffers) length += buffer.iov_len;
  return length;
}

bool CoversOffset(const Transfer& transfer, uint64_t offset) {
  return transfer.offset <= offset && offset < transfer.offset + GetTransferLength(transfer);
}

bool IsAppend(const Transfer& transfer, bool has_append_mode) {
  return (transfer.flags & RWF_APPEND) != 0 || (has_append_mode && (transfer.flags & kNoAppendFlag) == 0);
}

// Empty unless exactly one transfer can have sent the request for `range`, and that is longer, but atomic.
std::optional<Transfer> FindSplitTransfer(pid_t thread_id, FileId file_id, ByteRange range, bool is_write,
                                          bool has_append_mode) {
  const auto is_split = [&](const Transfer& transfer) {
    const uint64_t length = GetTransferLength(transfer);
    return range.end - range.begin < length && length <= kMaxAtomicBytes;
  };
  const SystemCall call = WaitForSystemCall(thread_id);
  if (std::ranges::none_of(ListCallTransfers(thread_id, call), is_split)) return std::nullopt;
  std::vector<Transfer> transfers = ListFileTransfers(thread_id, call, file_id, is_write);
  for (Transfer& transfer : transfers) {
    if (is_write && IsAppend(transfer, has_append_mode)) transfer.offset = range.begin;
  }
  std::erase_if(transfers, [&](const Transfer& transfer) { return !CoversOffset(transfer, range.begin); });
  if (transfers.size() != 1 || !is_split(transfers.front())) return std::nullopt;
  return std::move(transfers.front());
}

struct Mapping {
  ByteRange addresses;
  uint64_t file_offset = 0;
  FileId file_id = 0;
};

// The argument of PROCMAP_QUERY, which Debian 12's headers lack.
struct MappingQuery {
  uint64_t size = sizeof(MappingQuery);
  uint64_t flags = 0x3a;  // The next mapping that is writable, shared and of a file.
  uint64_t address = 0;
  uint64_t begin_address = 0;
  uint64_t end_address = 0;
  uint64_t mapping_flags = 0;
  uint64_t page_bytes = 0;
  uint64_t file_offset = 0;
  uint64_t inode_number = 0;
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
  std::array<uint64_t, 3> name_fields{};
};

// Empty before Linux 6.11. Unlike the text of the file, this formats none of the other mappings.
std::optional<std::vector<Mapping>> QueryWritableMappings(pid_t thread_id, dev_t device_number,
                                                          ByteRange addresses) {
  const int descriptor = open(fmt::format("/proc/{}/maps", thread_id).c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  std::vector<Mapping> mappings;
  for (MappingQuery query{.address = addresses.begin};
       ioctl(descriptor, _IOWR('f', 17, MappingQuery), &query) == 0; query = {.address = query.end_address}) {
    if (query.begin_address >= addresses.end) return mappings;
    if (makedev(query.major_number, query.minor_number) == device_number)
      mappings.push_back({{query.begin_address, query.end_address}, query.file_offset, query.inode_number});
  }
  if (errno != ENOENT) return std::nullopt;
  return mappings;
}

// Includes at least those that overlap `addresses`.
std::vector<Mapping> ListWritableMappings(pid_t thread_id, dev_t device_number, ByteRange addresses) {
  if (auto queried = QueryWritableMappings(thread_id, device_number, addresses)) return std::move(*queried);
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

}  // namespace

SystemCall WaitForSystemCall(pid_t thread_id) {
  SystemCall call = ReadSystemCall(thread_id);
  for (int count = 0; call.is_running && count < kMaxPollCount; ++count) {
    std::this_thread::sleep_for(kPollInterval);
    call = ReadSystemCall(thread_id);
  }
  return call;
}

bool IsInWriteWithoutFlags(pid_t thread_id) {
  // A polling mount gets the request a few microseconds before the thread sleeps.
  constexpr int kMaxReadCount = 4;
  constexpr std::array<int64_t, 4> kNumbers{SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev};
  SystemCall call{.is_running = true};
  for (int count = 0; call.is_running && count < kMaxReadCount; ++count) call = ReadSystemCall(thread_id);
  return std::ranges::count(kNumbers, call.number) > 0;
}

WriteMode FindWriteMode(pid_t thread_id, FileId file_id, uint64_t offset, bool has_append_mode) {
  const SystemCall call = WaitForSystemCall(thread_id);
  const std::vector<Transfer> transfers = ListFileTransfers(thread_id, call, file_id, /*is_write=*/true);
  const bool has_flags = call.number == SYS_pwritev2 || call.number == SYS_io_submit;
  if (!call.number || call.number == SYS_io_uring_enter || (has_flags && transfers.empty()))
    return WriteMode::kUnknown;
  bool has_append = false;
  bool has_overwrite = false;
  for (const Transfer& transfer : transfers) {
    const bool is_append = IsAppend(transfer, has_append_mode);
    has_append |= is_append;
    has_overwrite |= !is_append && CoversOffset(transfer, offset);
  }
  if (has_append && has_overwrite) return WriteMode::kMixed;
  return has_append || (has_append_mode && !has_overwrite) ? WriteMode::kAppend : WriteMode::kAtOffset;
}

std::optional<ByteRange> FindSplitReadRange(pid_t thread_id, FileId file_id, ByteRange range) {
  const std::optional<Transfer> read =
      FindSplitTransfer(thread_id, file_id, range, /*is_write=*/false, /*has_append_mode=*/false);
  if (!read) return std::nullopt;
  return ByteRange{read->offset, read->offset + GetTransferLength(*read)};
}

Buffer ReadSplitWriteBytes(pid_t thread_id, FileId file_id, ByteRange range, bool has_append_mode) {
  const std::optional<Transfer> write =
      FindSplitTransfer(thread_id, file_id, range, /*is_write=*/true, has_append_mode);
  if (!write || write->offset != range.begin) return {};
  // The kernel shortens the call to the caller's RLIMIT_FSIZE.
  rlimit limit{};
  if (prlimit(thread_id, RLIMIT_FSIZE, nullptr, &limit) != 0) return {};
  std::string bytes(std::min<uint64_t>(GetTransferLength(*write), limit.rlim_cur - range.begin), '\0');
  const iovec local{bytes.data(), bytes.size()};
  if (process_vm_readv(thread_id, &local, 1, write->buffers.data(), write->buffers.size(), 0) !=
      static_cast<ssize_t>(bytes.size()))
    return {};
  return Buffer::Adopt(std::move(bytes));
}

std::vector<MappedSegment> ListMappedSegments(pid_t thread_id, dev_t device_number, FileId file_id,
                                              ByteRange range) {
  std::vector<Transfer> reads =
      ListFileTransfers(thread_id, WaitForSystemCall(thread_id), file_id, /*is_write=*/false);
  std::erase_if(reads, [&](const Transfer& read) { return !CoversOffset(read, range.begin); });
  if (reads.size() != 1) return {};
  ByteRange addresses{UINT64_MAX, 0};
  for (const iovec& buffer : reads.front().buffers) {
    const auto address = std::bit_cast<uint64_t>(buffer.iov_base);
    addresses = {std::min(addresses.begin, address), std::max(addresses.end, address + buffer.iov_len)};
  }
  const std::vector<Mapping> mappings = ListWritableMappings(thread_id, device_number, addresses);
  std::vector<MappedSegment> segments;
  for (uint64_t offset = reads.front().offset; const iovec& buffer : reads.front().buffers) {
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

std::optional<BufferCandidates> ListBufferCandidates(pid_t thread_id, dev_t device_number, FileId file_id,
                                                     uint64_t offset) {
  if (!IsProcOfOwnNamespace()) return std::nullopt;
  const SystemCall call = WaitForSystemCall(thread_id);
  const auto covers_offset = [&](const Transfer& read) { return CoversOffset(read, offset); };
  // Calls such as sendfile and execve read into the kernel's own pages.
  if (call.number && call.number != SYS_io_uring_enter &&
      (std::ranges::all_of(ListCallTransfers(thread_id, call), &Transfer::is_write) ||
       std::ranges::count_if(ListFileTransfers(thread_id, call, file_id, /*is_write=*/false),
                             covers_offset) == 1))
    return BufferCandidates();
  if (!std::ifstream(fmt::format("/proc/{}/maps", thread_id))) return std::nullopt;
  std::vector<FileId> file_ids;
  for (const Mapping& mapping : ListWritableMappings(thread_id, device_number, {0, UINT64_MAX}))
    file_ids.push_back(mapping.file_id);
  if (file_ids.empty()) return BufferCandidates();
  const std::optional<Duration> thread_age = ReadThreadAge(thread_id);
  if (!thread_age) return std::nullopt;
  return BufferCandidates{std::move(file_ids), *thread_age};
}

}  // namespace mendfs::fuse
