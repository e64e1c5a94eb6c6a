#include "simulation/history.h"

#include <fmt/format.h>

#include <array>
#include <cstring>
#include <string_view>

#include "base/error_codes.h"

namespace mendfs {
namespace {

constexpr std::array<std::string_view, kOperationTypeCount> kOperationNames = {
    "create", "mkdir",  "symlink",      "publish", "link",    "unlink", "rmdir",
    "rename", "lookup", "lookup_entry", "list",    "getattr", "chmod",  "truncate",
    "punch",  "read",   "readlink",     "write",   "append"};

std::string FormatLocation(const Location& location) {
  return fmt::format("{:x}/{}", location.directory_id, location.name);
}

// The workload writes runs of equal bytes, so a run-length encoding is short.
std::string FormatBytes(std::string_view bytes) {
  std::string text;
  while (!bytes.empty()) {
    const size_t run_length = std::min(bytes.find_first_not_of(bytes.front()), bytes.size());
    text += fmt::format("{}{}x{}", text.empty() ? "" : " ", run_length, static_cast<uint8_t>(bytes.front()));
    bytes.remove_prefix(run_length);
  }
  return fmt::format("[{}]", text);
}

std::string FormatArguments(const RecordedOperation& operation) {
  std::string location = FormatLocation(operation.location);
  const std::string_view mode = operation.mode == RenameMode::kNoReplace ? " noreplace" : "";
  switch (operation.type) {
    case OperationType::kMakeDirectory:
      return fmt::format("{} shards {}", location, operation.length);
    case OperationType::kMakeSymlink:
    case OperationType::kPublish:
      return fmt::format("{} {}{}", location, FormatBytes(operation.bytes), mode);
    case OperationType::kLink:
      return fmt::format("{:x} as {}", operation.file_id, location);
    case OperationType::kRename:
      return fmt::format("{} to {}{}", location, FormatLocation(operation.destination), mode);
    case OperationType::kGetAttributes:
    case OperationType::kReadSymlink:
      return fmt::format("{:x}", operation.file_id);
    case OperationType::kSetPermissions:
      return fmt::format("{:x} {:o}", operation.file_id, operation.permissions);
    case OperationType::kTruncate:
      return fmt::format("{:x} {}", operation.file_id, operation.offset);
    case OperationType::kPunchHole:
    case OperationType::kRead:
      return fmt::format("{:x} at {} length {}", operation.file_id, operation.offset, operation.length);
    case OperationType::kWrite:
      return fmt::format("{:x} at {} {}", operation.file_id, operation.offset, FormatBytes(operation.bytes));
    case OperationType::kAppend:
      return fmt::format("{:x} {}", operation.file_id, FormatBytes(operation.bytes));
    default:
      return location;
  }
}

}  // namespace

bool IsCreation(OperationType type) { return type <= OperationType::kPublish; }

bool IsByFileId(OperationType type) { return type >= OperationType::kGetAttributes; }

bool IsMutation(OperationType type) {
  using enum OperationType;
  return type != kLookUp && type != kLookUpEntry && type != kList && type != kGetAttributes &&
         type != kRead && type != kReadSymlink;
}

bool IsAvailabilityError(int error_code) {
  return error_code == EIO || error_code == EROFS || error_code == ENOSPC || error_code == EBUSY;
}

bool HasUnknownOutcome(const RecordedOperation& operation) {
  return IsMutation(operation.type) && operation.error_code == EIO;
}

std::string_view GetOperationName(OperationType type) {
  return kOperationNames.at(static_cast<size_t>(type));
}

std::string FormatCall(const RecordedOperation& operation) {
  return fmt::format("#{} {} {}", operation.number, GetOperationName(operation.type),
                     FormatArguments(operation));
}

std::string_view FormatStatus(const RecordedOperation& operation) {
  if (operation.return_index == kNoEvent) return "no return";
  return operation.error_code == 0 ? "ok" : strerrorname_np(ToErrno(operation.error_code));
}

std::string FormatOutcome(const RecordedOperation& operation) {
  std::string text(FormatStatus(operation));
  if (operation.error_code != 0) return text;
  if (const std::optional<Attributes>& attributes = operation.attributes) {
    text += fmt::format(" id {:x} of #{} mode {:o} size {}", attributes->file_id, attributes->group_id,
                        attributes->mode, attributes->size);
  }
  if (operation.type == OperationType::kLookUpEntry) text += fmt::format(" id {:x}", operation.file_id);
  if (operation.type == OperationType::kRead || operation.type == OperationType::kReadSymlink)
    text += " " + FormatBytes(operation.bytes);
  if (operation.type == OperationType::kAppend) text += fmt::format(" at {}", operation.offset);
  for (const DirectoryEntry& entry : operation.entries) {
    text += fmt::format(" {}={:x}", entry.name, entry.file_id);
  }
  return text;
}

tl::unexpected<Error> MakeViolation(int code, std::string_view reason, const RecordedOperation& operation) {
  return MakeError(code, "{}: {} -> {}", reason, FormatCall(operation), FormatOutcome(operation));
}

}  // namespace mendfs
