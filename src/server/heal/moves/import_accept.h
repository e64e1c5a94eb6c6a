// Sends the accept of one import. The mover passes those with blobs to all source replicas in turn, so that
// three disks read them and three links carry the copies.
#pragma once

#include <optional>
#include <vector>

#include "server/heal/moves/move_context.h"

namespace mendfs {

// Succeeds once two replicas of the set `import.set_index` have stored the import, with the bytes of its
// value's new_blobs. Fails with EAGAIN if a higher ballot may succeed.
Task<Result<>> SendImportAccept(MoveContext& context, ForwardImportRequest import,
                                std::vector<BlobBytes> blobs, ImportPriority priority);

// Returns false unless two replicas have stored the import.
Task<bool> ForwardImport(MoveContext& context, ForwardImportRequest import, size_t blob_bytes);
Task<Outcome<bool>> HandleForwardImport(MoveContext& context, ForwardImportRequest import);

Task<std::vector<std::optional<BlobBytes>>> ReadLocalBlobs(Store& store, const Key& key,
                                                           const std::vector<BlobId>& ids);

}  // namespace mendfs
