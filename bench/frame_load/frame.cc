#include "frame.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

namespace frame_load {
namespace {

constexpr uint64_t kFrameMagic = 0x31454d415246524e;
constexpr size_t kHeaderWordCount = 4;  // Magic, frame id, writer index, size in bytes.

// The SplitMix64 output function.
uint64_t ComputeHash(uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111eb;
  return value ^ (value >> 31U);
}

uint64_t ComputePayloadSeed(const Frame& frame) { return ComputeHash(ComputeHash(frame[1]) + frame[2]); }

std::string FindContentError(const Frame& frame, size_t frame_size, const FrameIdentity& expected) {
  if (frame[0] != kFrameMagic || frame[3] != frame_size) return "header_mismatch";
  if (frame[1] != expected.frame_id || frame[2] - expected.first_writer >= expected.writer_count) {
    return "identity_mismatch";
  }
  const uint64_t seed = ComputePayloadSeed(frame);
  for (size_t index = kHeaderWordCount; index < frame_size / sizeof(uint64_t); ++index) {
    if (frame[index] == ComputeHash(seed + index)) continue;
    return frame[index] == 0 ? "zero_payload" : "payload_mismatch";
  }
  return {};
}

std::string FindReadError(int descriptor, size_t frame_size, const FrameIdentity& expected,
                          size_t call_bytes) {
  Frame& buffer = PrepareReadBuffer(frame_size);
  const size_t capacity = buffer.size() * sizeof(uint64_t);
  size_t byte_count = 0;
  while (byte_count < capacity) {
    const ssize_t result = read(descriptor, reinterpret_cast<char*>(buffer.data()) + byte_count,
                                std::min(call_bytes, capacity - byte_count));
    if (result < 0) return FormatErrno("read");
    if (result == 0) break;
    byte_count += result;
  }
  if (byte_count != frame_size) return byte_count == 0 ? "empty_file" : "size_mismatch";
  return FindContentError(buffer, frame_size, expected);
}

}  // namespace

double HashToUnitInterval(uint64_t key) { return static_cast<double>(ComputeHash(key) >> 11U) * 0x1p-53; }

void FillFrame(Frame& frame, uint64_t frame_id, uint64_t writer_index) {
  frame[0] = kFrameMagic;
  frame[1] = frame_id;
  frame[2] = writer_index;
  frame[3] = frame.size() * sizeof(uint64_t);
  const uint64_t seed = ComputePayloadSeed(frame);
  for (size_t index = kHeaderWordCount; index < frame.size(); ++index)
    frame[index] = ComputeHash(seed + index);
}

bool WriteFrame(int descriptor, const Frame& frame, size_t call_bytes) {
  const char* data = reinterpret_cast<const char*>(frame.data());
  for (size_t remaining = frame.size() * sizeof(uint64_t); remaining > 0;) {
    const ssize_t written = write(descriptor, data, std::min(remaining, call_bytes));
    if (written < 0) return false;
    data += written;
    remaining -= written;
  }
  return true;
}

Frame& PrepareReadBuffer(size_t frame_size) {
  thread_local Frame buffer;
  buffer.resize(frame_size / sizeof(uint64_t) + 1);  // The extra word detects an oversized file.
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
