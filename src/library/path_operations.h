// The library's operations on paths. BasicClient documents them.
#pragma once

#include <string>
#include <vector>

#include "base/task.h"
#include "client/operations.h"
#include "library/client_call.h"

namespace mendfs::library {

Task<Result<FileHandle>> OpenPath(const ClientCall& call, std::string path, int flags, uint32_t permissions);
Task<Result<std::string>> ReadPath(const ClientCall& call, std::string path);
Task<Result<Attributes>> PublishBytes(const ClientCall& call, std::string path, std::string bytes,
                                      PublishOptions options);
Task<Result<Attributes>> PublishStream(const ClientCall& call, std::string path, ByteSource source,
                                       PublishOptions options);
Task<Result<Attributes>> StatPath(const ClientCall& call, std::string path, SymlinkMode mode);
Task<Result<Attributes>> SetPathAttributes(const ClientCall& call, std::string path, AttributeChanges changes,
                                           SymlinkMode mode);
Task<Result<Acl>> GetPathAcl(const ClientCall& call, std::string path, AclType type);
Task<Result<>> SetPathAcl(const ClientCall& call, std::string path, AclType type, Acl acl);
Task<Result<Attributes>> CreatePath(const ClientCall& call, std::string path, NewFile file);
Task<Result<Attributes>> LinkPath(const ClientCall& call, std::string existing_path, std::string new_path);
Task<Result<>> UnlinkPath(const ClientCall& call, std::string path);
Task<Result<>> RemoveDirectoryPath(const ClientCall& call, std::string path);
Task<Result<>> RenamePath(const ClientCall& call, std::string source, std::string destination,
                          RenameMode mode);
Task<Result<std::string>> ReadSymlinkPath(const ClientCall& call, std::string path);
Task<Result<std::vector<DirectoryEntry>>> ListDirectory(const ClientCall& call, std::string path);

}  // namespace mendfs::library
