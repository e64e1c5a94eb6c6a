#include "frame.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "tools/workload/frame_content.h"

namespace frame_load {
namespace {

// The SplitMix64 output function.
uint64_t ComputeHash(uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111eb;
  return value ^ (value >> 31U);
}

std::string FindContentError(std::string_view content, const FrameIdentity& expected) {
  const uint64_t writer_index = mendfs::bench::GetStoredFrameId(content);
  if (writer_index - expected.first_writer >= expected.writer_count) return "identity_mismatch";
  const std::optional<size_t> offset =
      mendfs::bench::FindFrameMismatch(content, writer_index, std::to_string(expected.frame_id));
  if (!offset) return {};
  const bool is_zero = content.substr(*offset, sizeof(uint64_t)).find_first_not_of('\0') == std::string::npos;
  return is_zero ? "zero_payload" : "payload_mismatch";
}

std::string FindReadError(int descriptor, size_t frame_size, const FrameIdentity& expected,
                          size_t call_bytes) {
  Frame& buffer = PrepareReadBuffer(frame_size);
  const size_t capacity = buffer.size();
  size_t byte_count = 0;
  while (byte_count < capacity) {
    const ssize_t result =
        read(descriptor, buffer.data() + byte_count, std::min(call_bytes, capacity - byte_count));
    if (result < 0) return FormatErrno("read");
    if (result == 0) break;
    byte_count += result;
  }
  if (byte_count != frame_size) return byte_count == 0 ? "empty_file" : "size_mismatch";
  return FindContentError({buffer.data(), frame_size}, expected);
}

}  // namespace

double HashToUnitInterval(uint64_t key) { return static_cast<double>(ComputeHash(key) >> 11U) * 0x1p-53; }

void FillFrame(Frame& frame, uint64_t frame_id, uint64_t writer_index) {
  const size_t size = frame.size();
  frame = mendfs::bench::MakeFrameContent(writer_index, std::to_string(frame_id), size, std::move(frame));
}

bool WriteFrame(int descriptor, const Frame& frame, size_t call_bytes) {
  const char* data = frame.data();
  for (size_t remaining = frame.size(); remaining > 0;) {
    const ssize_t written = write(descriptor, data, std::min(remaining, call_bytes));
    if (written < 0) return false;
    data += written;
    remaining -= written;
  }
  return true;
}

std::string CreateFrameFile(const std::string& path, const Frame& frame, size_t call_bytes) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644);
  if (descriptor < 0) return FormatErrno("open");
  const std::string error = WriteFrame(descriptor, frame, call_bytes) ? "" : FormatErrno("write");
  return close(descriptor) == 0 ? error : FormatErrno("close");
}

Frame& PrepareReadBuffer(size_t frame_size) {
  thread_local Frame buffer;
  buffer.resize(frame_size + 1);  // The extra byte detects an oversized file.
  return buffer;
}

std::string FindFrameError(const std::string& path, size_t frame_size, const FrameIdentity& expected,
                           size_t call_bytes) {
  const int descriptor = open(path.c_str(), O_RDONLY);
  if (descriptor < 0) return FormatErrno("open");
  std::string error = FindReadError(descriptor, frame_size, expected, call_bytes);
  close(descriptor);
  return error;
}

std::string FormatErrno(const char* operation) {
  const int error_number = errno;
  const char* name = strerrorname_np(error_number);
  return std::string(operation) + ":" + (name ? name : std::to_string(error_number));
}

}  // namespace frame_load
