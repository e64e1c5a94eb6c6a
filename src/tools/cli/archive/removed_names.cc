#include "tools/cli/archive/removed_names.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include "protocol/stored_acl.h"
#include "tools/cli/archive/local_metadata.h"
#include "tools/cli/file_client.h"

namespace mendfs {

Result<RemovedNames> ReadRemovedNames(const LocalFile& directory) {
  Result<LocalFile> file = directory.OpenEntry(kRemovedNamesFile, O_PATH);
  if (HasErrorCode(file, ENOENT)) return RemovedNames();
  RETURN_IF_ERROR(file);
  const struct stat status = file->GetStatus();
  const auto refuse = [&](std::string message) {
    return tl::unexpected(AddPath(file->GetPath(), Error{EINVAL, std::move(message)}));
  };
  if (!S_ISREG(status.st_mode) || (status.st_uid != 0 && status.st_uid != directory.GetStatus().st_uid))
    return refuse("the name is reserved for a regular file of root or of the directory's owner");
  ASSIGN_OR_RETURN(const LocalFile input, file->Reopen(O_RDONLY));
  std::string content(status.st_size, '\0');
  RETURN_IF_ERROR(input.Read(content));
  RemovedNames names;
  for (const absl::string_view record : absl::StrSplit(content, absl::ByChar('\0'), absl::SkipEmpty())) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(record, absl::MaxSplits(' ', 1));
    if (!absl::SimpleAtoi(fields.first, &names[fields.second]) || fields.second.empty())
      return refuse("a record is not a time, a space and a name");
  }
  return names;
}

Result<> WriteRemovedNames(const LocalFile& directory, const FileMetadata& directory_metadata,
                           const RemovedNames& names) {
  if (names.empty()) return directory.RemoveEntry(kRemovedNamesFile);
  std::string content;
  for (const auto& [name, time] : names) content += fmt::format("{} {}{}", time, name, '\0');
  FileMetadata metadata = directory_metadata;
  metadata.attributes.mode = S_IFREG | (metadata.attributes.mode & (S_IRUSR | S_IRGRP | S_IROTH));
  std::erase_if(metadata.extended_attributes, [](const ExtendedAttribute& attribute) {
    return FindAclType(attribute.name) != AclType::kAccess;
  });
  ASSIGN_OR_RETURN(const std::shared_ptr<PendingFile> output,
                   PendingFile::CreatePrivate({directory, kRemovedNamesFile}));
  RETURN_IF_ERROR(output->GetFile().Write(content));
  RETURN_IF_ERROR(WriteLocalMetadata(output->GetFile(), {}, metadata));
  return output->Commit();
}

Result<> UnlistRemovedPath(const LocalLocation& location) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::read_symlink(location.directory.GetDescriptorPath(), error);
  if (location.name != ".") path /= location.name;
  for (; path.has_relative_path(); path = path.parent_path()) {
    const Result<LocalFile> directory = LocalFile::OpenArgument(path.parent_path(), O_PATH | O_DIRECTORY);
    RemovedNames names = directory.and_then(ReadRemovedNames).value_or(RemovedNames());
    if (names.erase(path.filename()) == 0) continue;
    ASSIGN_OR_RETURN(const FileMetadata metadata, ReadLocalMetadata(*directory));
    RETURN_IF_ERROR(WriteRemovedNames(*directory, metadata, names));
    RETURN_IF_ERROR(WriteLocalMetadata(*directory, metadata, metadata));  // Restores its time.
  }
  return {};
}

}  // namespace mendfs
