#include "simulation/file_model.h"

#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <ranges>
#include <span>
#include <string_view>

namespace mendfs {
namespace {

char16_t WidenByte(char byte) { return static_cast<uint8_t>(byte); }

bool IsObserved(const RecordedOperation& operation, const FileModel::State& state) {
  if (operation.attributes) {
    return operation.attributes->size == state.bytes.size() &&
           operation.attributes->mode == (state.type | state.permissions);
  }
  const size_t offset = std::min(operation.offset, state.bytes.size());
  return std::ranges::equal(std::u16string_view(state.bytes).substr(offset, operation.length),
                            operation.bytes, {}, {}, WidenByte);
}

bool Mutate(const RecordedOperation& operation, const FileModel::Bytes& bytes, FileModel::State& state) {
  switch (operation.type) {
    case OperationType::kSetPermissions:
      state.permissions = operation.permissions;
      return true;
    case OperationType::kTruncate:
      state.bytes.resize(operation.offset);
      return true;
    case OperationType::kPunchHole: {
      const size_t offset = std::min(operation.offset, state.bytes.size());
      std::ranges::fill(std::span(state.bytes).subspan(offset) | std::views::take(operation.length), 0);
      return true;
    }
    case OperationType::kAppend:
      if (operation.error_code == 0 && operation.offset != state.bytes.size()) return false;
      state.bytes += bytes;
      return true;
    default:
      state.bytes.resize(std::max(state.bytes.size(), operation.offset + bytes.size()));
      state.bytes.replace(operation.offset, bytes.size(), bytes);
      return true;
  }
}

}  // namespace

uint64_t FileModel::State::GetHash() const {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size() * sizeof(char16_t), permissions);
}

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
