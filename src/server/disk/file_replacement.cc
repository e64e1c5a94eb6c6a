#include "server/disk/file_replacement.h"

#include <fcntl.h>

#include "server/disk/file.h"

namespace mendfs {

Result<> ReplaceFile(const std::filesystem::path& path, std::string_view bytes) {
  const std::filesystem::path temporary_path = path.parent_path() / "replacement.tmp";
  const auto replace = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const File file, File::Open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC));
    RETURN_IF_ERROR(file.Write(0, bytes.substr(0, bytes.find_last_not_of('\0') + 1)));
    RETURN_IF_ERROR(file.Extend(bytes.size()));
    RETURN_IF_ERROR(file.Sync());
    // The caller's next read must test the new blocks.
    RETURN_IF_ERROR(file.DropCachedPages());
    return RenameDurably(temporary_path, path);
  };
  Result<> result = replace();
  if (!result) std::ignore = DeleteTree(temporary_path);
  return result;
}

}  // namespace mendfs
