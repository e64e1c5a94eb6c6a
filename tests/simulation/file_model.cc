#include "simulation/file_model.h"

#include <sys/stat.h>

#include <algorithm>
#include <string_view>

namespace mendfs {
namespace {

char16_t WidenByte(char byte) { return static_cast<uint8_t>(byte); }

bool IsObserved(const RecordedOperation& operation, const FileModel::State& state) {
  if (operation.attributes) {
    return operation.attributes->size == state.bytes.GetSize() &&
           operation.attributes->mode == (state.type | state.permissions);
  }
  return std::ranges::equal(state.bytes.Read(operation.offset, operation.length), operation.bytes, {}, {},
                            WidenByte);
}

bool Mutate(const RecordedOperation& operation, const FileModel::Bytes& bytes, FileModel::State& state) {
  const size_t size = state.bytes.GetSize();
  if (operation.type == OperationType::kSetPermissions) {
    state.permissions = operation.permissions;
    return true;
  }
  if (operation.type == OperationType::kAppend) {
    if (operation.error_code == 0 && operation.offset != size) return false;
    state.bytes.Append(bytes);
    return true;
  }
  RunLengthBytes changed;
  changed.ExtendFrom(state.bytes, operation.offset);
  if (operation.type == OperationType::kPunchHole) {
    changed.Extend(std::min(operation.offset + operation.length, size), 0);
  } else {
    changed.Extend(operation.offset, 0);
    if (operation.type != OperationType::kTruncate) changed.Append(bytes);
  }
  if (operation.type != OperationType::kTruncate) changed.ExtendFrom(state.bytes, size);
  state.bytes = std::move(changed);
  return true;
}

}  // namespace

FileModel::Bytes FileModel::WidenBytes(std::string_view bytes) {
  Bytes wide_bytes(bytes.size(), 0);
  std::ranges::transform(bytes, wide_bytes.begin(), WidenByte);
  return wide_bytes;
}

bool FileModel::Apply(const Step& step, State& state) {
  const RecordedOperation& operation = *step.operation;
  if (!step.is_mutation) return IsObserved(operation, state);
  return Mutate(operation, step.written_bytes, state) &&
         (!operation.attributes || IsObserved(operation, state));
}

}  // namespace mendfs
