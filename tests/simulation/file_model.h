// The reference model of one regular file or symbolic link: its bytes and permission bits.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "simulation/history.h"
#include "simulation/run_length_bytes.h"

namespace mendfs {

struct FileModel {
  using Bytes = std::u16string;
  // Matches no read. It stands for any byte that no read returned, so that equivalent states are equal.
  static constexpr char16_t kUnreadByte = 256;

  struct State {
    uint64_t GetHash() const { return bytes.GetHash(permissions); }
    size_t GetHeapBytes() const { return bytes.GetHeapBytes(); }

    RunLengthBytes bytes;
    uint32_t permissions = 0;
    uint32_t type = 0;  // The S_IFMT bits, which never change.
  };

  // A step checks the attributes that its operation returned, or else the bytes that it read.
  struct Step {
    const RecordedOperation* operation = nullptr;
    bool is_mutation = false;
    Bytes written_bytes = is_mutation ? WidenBytes(operation->bytes) : Bytes();
  };

  static Bytes WidenBytes(std::string_view bytes);
  static bool Apply(const Step& step, State& state);
};

}  // namespace mendfs
