// The library's operations on paths. BasicClient documents them.
#pragma once

#include <string>
#include <vector>

#include "base/task.h"
#include "client/operations.h"
#include "library/client_session.h"

namespace mendfs::library {

Task<Result<FileHandle>> OpenPath(ClientSession& client, std::string path, int flags, uint32_t permissions);
Task<Result<std::string>> ReadPath(ClientSession& client, std::string path);
Task<Result<Attributes>> PublishBytes(ClientSession& client, std::string path, std::string bytes,
                                      PublishOptions options);
Task<Result<Attributes>> PublishStream(ClientSession& client, std::string path, ByteSource source,
                                       PublishOptions options);
Task<Result<Attributes>> StatPath(ClientSession& client, std::string path, SymlinkMode mode);
Task<Result<Attributes>> SetPathAttributes(ClientSession& client, std::string path, AttributeChanges changes,
                                           SymlinkMode mode);
Task<Result<Attributes>> CreatePath(ClientSession& client, std::string path, NewFile file);
Task<Result<Attributes>> LinkPath(ClientSession& client, std::string existing_path, std::string new_path);
Task<Result<>> UnlinkPath(ClientSession& client, std::string path);
Task<Result<>> RemoveDirectoryPath(ClientSession& client, std::string path);
Task<Result<>> RenamePath(ClientSession& client, std::string source, std::string destination,
                          RenameMode mode);
Task<Result<std::string>> ReadSymlinkPath(ClientSession& client, std::string path);
Task<Result<std::vector<DirectoryEntry>>> ListDirectory(ClientSession& client, std::string path);

}  // namespace mendfs::library
