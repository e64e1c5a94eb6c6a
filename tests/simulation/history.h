// The record of what clients asked for and what they got back.
#pragma once

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/operations.h"
#include "mendfs/types.h"

namespace mendfs {

enum class OperationType : uint8_t {
  kCreate,
  kMakeDirectory,
  kMakeSymlink,
  kPublish,
  kLink,
  kUnlink,
  kRemoveDirectory,
  kRename,
  kLookUp,
  kLookUpEntry,
  kList,
  kGetAttributes,
  kSetPermissions,
  kTruncate,
  kPunchHole,
  kRead,
  kReadSymlink,
  kWrite,
  kAppend,
};
inline constexpr size_t kOperationTypeCount = 19;

// The position of a call or a return in the true order of events.
using EventIndex = uint64_t;
inline constexpr EventIndex kNoEvent = UINT64_MAX;

struct RecordedOperation {
  OperationType type = OperationType::kLookUp;
  // Counts from 1. A new file gets the number of its operation as its group id, which identifies the file
  // even if that operation never returns. The root has group id 0.
  uint32_t number = 0;
  EventIndex call_index = 0;
  EventIndex return_index = kNoEvent;

  Location location;  // The source of a rename. A listing uses only the directory.
  Location destination;
  RenameMode mode = RenameMode::kReplace;
  FileId file_id = 0;   // A result of kLookUpEntry.
  uint64_t offset = 0;  // The size for kTruncate. A result of kAppend.
  uint32_t length = 0;  // The shard count for kMakeDirectory. The piece size for a buffered kWrite.
  uint32_t permissions = 0;
  std::string bytes;  // A result of kRead and kReadSymlink.

  int error_code = EIO;
  std::optional<Attributes> attributes;
  std::vector<DirectoryEntry> entries;
};

using History = std::deque<RecordedOperation>;

bool IsCreation(OperationType type);
bool IsByFileId(OperationType type);
bool IsMutation(OperationType type);
// Whether the error reports a lack of quorum, space or time, and so says nothing about the file system's
// state.
bool IsAvailabilityError(int error_code);
// Whether the operation may take effect at any time after its call, or never.
bool HasUnknownOutcome(const RecordedOperation& operation);

std::string_view GetOperationName(OperationType type);
std::string FormatCall(const RecordedOperation& operation);
std::string_view FormatStatus(const RecordedOperation& operation);
std::string FormatOutcome(const RecordedOperation& operation);
tl::unexpected<Error> MakeViolation(int code, std::string_view reason, const RecordedOperation& operation);

}  // namespace mendfs
