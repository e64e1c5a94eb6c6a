// Shrinks the search for a file's linearization, using the bytes and sizes that its operations returned.
#pragma once

#include <string_view>
#include <vector>

#include "simulation/file_model.h"
#include "simulation/linearizability.h"

namespace mendfs {

struct FileReduction {
  std::vector<OrderConstraint> constraints;
  // It returned a byte or a size that no mutation can have supplied, or null.
  const RecordedOperation* unexplained_operation = nullptr;
};

// Returns constraints that every linearization satisfies, and replaces each written byte that no read can
// have returned with kUnreadByte. Both only remove orders, so an error here cannot hide a violation.
FileReduction ReduceFileSteps(std::string_view initial_bytes, std::vector<FileModel::Step>& steps);

}  // namespace mendfs
