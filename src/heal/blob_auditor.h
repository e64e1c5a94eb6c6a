// Makes the local blobs of a file equal to those that its extent map references: it copies the missing ones
// and frees the rest. An interrupted audit loses no progress, because present blobs are skipped.
#pragma once

#include <set>
#include <vector>

#include "base/task_group.h"
#include "heal/blob_copier.h"
#include "heal/heal_context.h"

namespace mendfs {

class BlobAuditor {
 public:
  BlobAuditor(HealContext& context, BlobCopier& copier) : context_(context), copier_(copier) {}

  Task<> Run();
  // See HealStage::kBlobs. Runs as a second healer. Returns false if some blob could not be copied.
  Task<bool> CopyAllMissingBlobs();

 private:
  struct Audit {
    Key key;
    Version version;
    std::vector<BlobId> referenced_ids;
    bool has_all_pages = true;
    bool has_all_blobs = true;
    size_t page_count = 0;
  };

  Task<> AuditInBackground(Key key);
  Task<Result<>> CopyUntilComplete(Key key);
  Task<Audit> CopyReferencedBlobs(Key key);
  Task<Result<Extents>> LoadPage(const Audit& audit, const BlobId& page_id);
  // Returns false if the audited version is not known to be chosen.
  Task<bool> FreeUnreferencedBlobs(Audit& audit);

  HealContext& context_;
  BlobCopier& copier_;
  std::set<Key> background_keys_;
};

}  // namespace mendfs
