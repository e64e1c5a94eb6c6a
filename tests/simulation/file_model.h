// The reference model of one regular file or symbolic link: its bytes and permission bits.
#pragma once

#include <cstdint>
#include <string>

#include "simulation/history.h"

namespace mendfs {

struct FileModel {
  struct State {
    uint64_t GetHash() const;

    std::string bytes;
    uint32_t permissions = 0;
    uint32_t type = 0;  // The S_IFMT bits, which never change.
  };

  // A step checks the attributes that its operation returned, or else the bytes that it read.
  struct Step {
    const RecordedOperation* operation = nullptr;
    bool is_mutation = false;
  };

  static bool Apply(const Step& step, State& state);
};

}  // namespace mendfs
