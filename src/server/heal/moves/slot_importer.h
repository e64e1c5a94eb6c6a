// Writes values and their blobs into a slot that a set does not serve. A move id has one writer, whose
// ballots are above all records that its scan has found, so an import is an accept without a prepare.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "server/heal/moves/move_context.h"
#include "server/heal/moves/slot_image.h"

namespace mendfs {

struct ImportItem {
  Key key;
  RecordPointer record;  // Null stores a tombstone.
};

struct ImportTotals {
  size_t key_count = 0;
  uint64_t byte_count = 0;
  // No source replica has sent one of their blobs, usually because a later version has replaced it.
  std::vector<Key> incomplete_keys;
};

class SlotImporter {
 public:
  // Precedes each bulk accept. It may wait, and its error ends the import.
  using ImportThrottle = std::function<Task<Result<>>()>;

  // Writes to the set `set_index`, whose gate has the id of `move`.
  SlotImporter(MoveContext& context, MoveIdentity move, size_t set_index, ImportThrottle throttle)
      : context_(context), move_(move), set_index_(set_index), throttle_(std::move(throttle)) {}

  // Returns the keys that any of the three replicas has, once each refuses the imports of earlier moves.
  // REQUIRES: it precedes the first import.
  Task<Result<std::vector<Key>>> ScanReplicas();
  // Whether two replicas hold the value of `record`, with all of its blobs.
  bool IsImported(const Key& key, const RecordPointer& record) const;
  // Makes IsImported false where a tombstone stands for a key without a record, and returns those keys.
  std::vector<Key> InvalidateTombstones();
  // `horizon` is at or above the history of each key without a record. REQUIRES: `items` are sorted.
  Task<Result<ImportTotals>> Import(std::vector<ImportItem> items, Clock horizon, ImportPriority priority);
  // An estimate of the imported bytes that later imports have replaced. The set frees none during the move.
  uint64_t GetReplacedBytes() const { return replaced_bytes_; }
  // The allocated bytes of the files as they were last imported.
  uint64_t GetLiveBytes() const { return live_bytes_; }
  // Stores what is not in the slot's registers on two replicas.
  Task<Result<>> ImportState(std::vector<ShardChanges> shards, std::vector<AnnouncedUnlink> unlinks);

 private:
  struct KeyImport {
    bool is_complete = true;  // The set holds `record`, and nothing else that a reader could get.
    RecordPointer record;
    uint64_t file_bytes = 0;       // Its share of live_bytes_.
    std::set<BlobId> missing_ids;  // See BlobDifference.
    // The chosen version at the set. Empty if a replica may hold one that this importer has not written.
    std::optional<Version> version = Version();
  };

  // The import of one value.
  struct Transfer {
    const Key& key;
    KeyImport& import;
    ImportPriority priority;
    ImportTotals& totals;
    Value value;
    std::vector<BlobId> pending_ids;  // For the next accept.
    size_t pending_bytes = 0;
    uint64_t sent_blob_bytes = 0;
  };

  bool HasContent(const Key& key) const;
  Task<Result<>> ImportKey(ImportItem item, Clock horizon, ImportPriority priority, ImportTotals& totals);
  Task<Result<>> AddFileBlobs(Transfer& transfer, RecordPointer base_record);
  Task<Result<>> AddBlobs(Transfer& transfer, std::vector<BlobId> ids);
  Task<std::vector<std::optional<BlobBytes>>> ReadBlobs(const Transfer& transfer, std::vector<BlobId> ids);
  Task<std::optional<Extents>> LoadPage(const Transfer& transfer, BlobId id);
  // Has one accept with the pending blobs chosen.
  Task<Result<>> Flush(Transfer& transfer);
  // With a new ballot. The outcome is unknown until RecordChosenImport.
  ForwardImportRequest MakeImport(Transfer& transfer);
  void CountReplacedBytes(const Transfer& transfer);
  void RecordChosenImport(Transfer& transfer, const Record& record);
  // Fails with EAGAIN if a higher ballot may succeed.
  Task<Result<>> SendAccept(Transfer& transfer);

  MoveContext& context_;
  MoveIdentity move_;
  size_t set_index_;
  ImportThrottle throttle_;
  std::map<Key, KeyImport> imports_;
  uint64_t live_bytes_ = 0;
  uint64_t replaced_bytes_ = 0;
};

}  // namespace mendfs
