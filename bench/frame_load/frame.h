// Writes and verifies frames through POSIX calls.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

namespace frame_load {

using Frame = std::string;

inline constexpr size_t kDefaultCallBytes = size_t{1} << 20U;

// The writers that may have produced a frame's content: [first_writer, first_writer + writer_count).
struct FrameIdentity {
  uint64_t frame_id = 0;
  size_t first_writer = 0;
  size_t writer_count = 0;
};

// Maps `key` to a deterministic value in [0, 1).
double HashToUnitInterval(uint64_t key);

// Keeps the size of `frame`. The content names its writer, so a reader needs no state.
void FillFrame(Frame& frame, uint64_t frame_id, uint64_t writer_index);

// Returns false and sets errno on failure.
bool WriteFrame(int descriptor, const Frame& frame, size_t call_bytes = kDefaultCallBytes);

// Creates `path` exclusively, writes and closes it. Returns the reason of a failure, or an empty string.
std::string CreateFrameFile(const std::string& path, const Frame& frame,
                            size_t call_bytes = kDefaultCallBytes);

// Returns this thread's buffer for FindFrameError. An early call keeps its page faults out of a measurement.
Frame& PrepareReadBuffer(size_t frame_size);

// Reads `path`. Returns the reason why it is not the expected frame, or an empty string.
std::string FindFrameError(const std::string& path, size_t frame_size, const FrameIdentity& expected,
                           size_t call_bytes = kDefaultCallBytes);

// Returns "operation:ERRNO" for the current errno.
std::string FormatErrno(const char* operation);

}  // namespace frame_load
