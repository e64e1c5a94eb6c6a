#include "simulation/recorder.h"

#include <sys/stat.h>

#include <algorithm>
#include <string>
#include <utility>

#include "client/data/write_buffer.h"
#include "client/operations.h"

namespace mendfs {
namespace {

using enum OperationType;

template <typename T, typename Target>
Result<> StoreValue(Result<T> result, Target& target) {
  ASSIGN_OR_RETURN(target, std::move(result));
  return {};
}

Task<Result<>> ExecutePublish(Session& session, const Credentials& credentials,
                              RecordedOperation& operation) {
  Buffer remainder = Buffer::Copy(operation.bytes);
  const size_t chunk_bytes = 1 + operation.bytes.size() / (1 + operation.number % 3);
  const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
    const size_t length = std::min(chunk_bytes, remainder.GetSize());
    co_return std::exchange(remainder, remainder.Slice(length)).Slice(0, length);
  };
  co_return StoreValue(co_await PublishFile(session, credentials, operation.location, operation.permissions,
                                            operation.mode, read_content),
                       operation.attributes);
}

Task<Result<>> ExecuteListing(Session& session, RecordedOperation& operation) {
  for (DirectoryCursor cursor;;) {
    CO_ASSIGN_OR_RETURN(const auto page,
                        co_await ReadDirectory(session, operation.location.directory_id, cursor));
    if (page.empty()) co_return {};
    operation.entries.insert(operation.entries.end(), page.begin(), page.end());
  }
}

Task<Result<>> ExecuteByName(Session& session, uint32_t user_id, RecordedOperation& operation) {
  const Credentials credentials{user_id, operation.number};
  const Location& location = operation.location;
  const LookupPurpose purpose = operation.length == 0 ? LookupPurpose::kRead : LookupPurpose::kCreate;
  switch (operation.type) {
    case kCreate:
    case kMakeDirectory: {
      const NewFile file{
          .mode = operation.type == kCreate ? S_IFREG | operation.permissions : S_IFDIR | ACCESSPERMS,
          .shard_count = operation.length};
      co_return StoreValue(co_await Create(session, credentials, location, file), operation.attributes);
    }
    case kMakeSymlink:
      co_return StoreValue(
          co_await Create(session, credentials, location,
                          {.mode = S_IFLNK | operation.permissions, .symlink_target = operation.bytes}),
          operation.attributes);
    case kPublish:
      co_return co_await ExecutePublish(session, credentials, operation);
    case kLink:
      co_return StoreValue(co_await CreateHardLink(session, credentials, operation.file_id, location),
                           operation.attributes);
    case kUnlink:
      co_return co_await Unlink(session, credentials, location);
    case kRemoveDirectory:
      co_return co_await RemoveDirectory(session, credentials, location);
    case kRename:
      co_return co_await Rename(session, credentials, location, operation.destination, operation.mode);
    case kLookUp:
      co_return StoreValue(co_await LookUp(session, credentials, location, purpose), operation.attributes);
    case kLookUpEntry:
      co_return StoreValue(
          (co_await LookUpEntry(session, credentials, location, purpose)).map(&DirectoryEntry::file_id),
          operation.file_id);
    default:
      co_return co_await ExecuteListing(session, operation);
  }
}

// The pieces are added without a suspension, so they join into one atomic write.
Task<Result<>> ExecuteBufferedWrite(Session& session, const RecordedOperation& operation) {
  WriteBuffer buffer(session);
  const auto writer = std::make_shared<BufferedWriter>(operation.file_id);
  const std::string_view bytes = operation.bytes;
  for (size_t offset = 0; offset < bytes.size(); offset += operation.length) {
    CO_RETURN_IF_ERROR(
        buffer.AddWrite(writer, {}, operation.offset + offset, bytes.substr(offset, operation.length), {}));
  }
  CO_RETURN_IF_ERROR(co_await buffer.Flush(operation.file_id));
  co_return writer->result;
}

Task<Result<>> ExecuteByFileId(Session& session, RecordedOperation& operation) {
  const Credentials root;
  const FileId file_id = operation.file_id;
  switch (operation.type) {
    case kGetAttributes:
      co_return StoreValue(co_await GetAttributes(session, file_id), operation.attributes);
    case kSetPermissions:
      co_return StoreValue(co_await SetAttributes(session, root, file_id, {.mode = operation.permissions}),
                           operation.attributes);
    case kTruncate:
      co_return StoreValue(co_await SetAttributes(session, root, file_id, {.size = operation.offset}),
                           operation.attributes);
    case kPunchHole:
      co_return co_await Allocate(session, root, file_id, operation.offset, operation.length,
                                  {.keeps_size = true, .makes_hole = true});
    case kReadSymlink:
      co_return StoreValue(co_await ReadSymlink(session, file_id), operation.bytes);
    case kRead: {
      CO_ASSIGN_OR_RETURN(const Buffer bytes,
                          co_await Read(session, file_id, operation.offset, operation.length));
      operation.bytes = bytes.GetView();
      co_return {};
    }
    default: {
      if (operation.length > 0) co_return co_await ExecuteBufferedWrite(session, operation);
      const auto offset = operation.type == kWrite ? std::optional(operation.offset) : std::nullopt;
      co_return StoreValue(co_await Write(session, root, file_id, offset, Buffer::Copy(operation.bytes)),
                           operation.offset);
    }
  }
}

}  // namespace

Task<const RecordedOperation*> Recorder::Execute(Session& session, RecordedOperation request,
                                                 KernelCache* kernel) {
  RecordedOperation& operation = history_.emplace_back(std::move(request));
  operation.number = history_.size();
  operation.call_index = next_event_index_++;
  if (simulation_.IsTracing()) simulation_.Trace("CALL {}", FormatCall(operation));
  Result<> result;
  // A test may trace several operations as one call.
  std::optional<CallContext> call;
  CallTable& calls = session.cluster.tracer.calls;
  if (const CallContext* current = calls.FindCurrentCall(); current == nullptr || current->trace == nullptr)
    call.emplace(calls);
  PageCache* pages = kernel != nullptr && IsByFileId(operation.type) ? &kernel->GetPageCache() : nullptr;
  if (pages != nullptr && operation.type == kRead && pages->MayCache(operation.file_id)) {
    result = StoreValue(co_await pages->Read(operation.file_id, operation.offset, operation.length),
                        operation.bytes);
  } else if (pages != nullptr && IsMutation(operation.type)) {
    result = co_await pages->ApplyOwnChange(operation.file_id, ExecuteByFileId(session, operation));
  } else if (kernel == nullptr || !kernel->Answer(operation)) {
    result = co_await (IsByFileId(operation.type) ? ExecuteByFileId(session, operation)
                                                  : ExecuteByName(session, user_id_, operation));
    if (kernel != nullptr) kernel->Fill(operation);
  }
  operation.return_index = next_event_index_++;
  operation.error_code = result ? 0 : result.error().code;
  if (simulation_.IsTracing()) {
    simulation_.Trace("DONE {} -> {} {}", FormatCall(operation), FormatOutcome(operation),
                      result ? "" : result.error().message);
  }
  co_return &operation;
}

}  // namespace mendfs
