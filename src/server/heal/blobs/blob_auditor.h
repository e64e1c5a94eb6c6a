// Makes the local blobs of a file equal to those that its extent map references: it copies the missing ones
// and frees the rest. An interrupted audit loses no progress, because present blobs are skipped.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "base/expiring_map.h"
#include "base/task_group.h"
#include "server/heal/blobs/blob_stream.h"
#include "server/heal/heal_context.h"

namespace mendfs {

class BlobAuditor {
 public:
  BlobAuditor(HealContext& context, BlobCopier& copier, BlobStream& stream);

  Task<> Run();
  // A file that a peer has queued too may have one copy left. Run pauses while such files are audited.
  Task<> PrioritizeSingleCopies();
  // The peer's side of PrioritizeSingleCopies.
  Task<std::vector<Key>> ListIncompleteFiles(Key begin);
  // See HealStage::kBlobs. Runs as a second healer. Returns false if some blob could not be copied.
  Task<bool> CopyAllMissingBlobs();
  // Keeps the file's overwritten blobs for a few round timeouts, so that a reader's next attempt finds them.
  void RetainGarbage(const Key& key);

 private:
  enum class CopyMode : uint8_t {
    kStream,  // Waits for the stream, and copies by key what that leaves.
    kByKey,
    kNone,  // Only checks that the blobs are present.
  };

  struct Audit {
    Key key;
    CopyMode mode = CopyMode::kStream;
    Version version;
    std::vector<BlobId> referenced_ids;
    bool has_all_pages = true;
    bool has_all_blobs = true;
    bool has_lost_blob = false;  // No replica has it.
    size_t page_count = 0;
    bool is_in_trash = false;
    bool has_remaining_blobs = true;  // All that any replica has. Only known for a file in the trash.

    // The lost data of a removed file must not keep its set degraded. The audits go on looking for it.
    bool IsComplete() const { return has_all_blobs || (is_in_trash && has_lost_blob && has_remaining_blobs); }
  };

  // Delays the next audit of a version that references a lost blob.
  struct Backoff {
    Version version;
    Duration pause{};
    TimePoint end_time = TimePoint::min();
  };

  enum class SweepMode : uint8_t {
    kBackground,  // Copies missing blobs and frees garbage.
    kBarrier,     // Only copies, and fails if a file stays incomplete.
  };

  // Copies the small files of the batch together, and spawns a task in `audits` for each other file.
  Task<> AuditBatch(std::vector<Row> rows, TaskGroup& audits, SweepMode mode);
  // Removes the rows that list their blobs, and frees those of the files whose deletion is chosen.
  Task<> FreeDeletedFiles(std::vector<Row>& rows);
  Task<> SweepTable(TaskGroup& audits, SweepMode mode);
  Task<> AuditFilesQueuedByPeer(size_t peer_index);
  // True if so many of the queued files in `range` have one copy that the disk's order is the fastest for
  // them.
  Task<bool> AreMostFilesListed(KeyRange range, std::span<const Key> sorted_keys);
  Task<> CopyByKey(Key key);
  // True if both peers have answered that they lack the blob too.
  Task<bool> IsLost(const Audit& audit, BlobId blob_id);
  // Each audit holds these pins throughout.
  Task<RowPins> PinFile(const Key& key);
  // An import may bring back the blobs that a version without them has made garbage. So an audit erases none
  // during an import, nor after another move has begun. `move_id` is that of the gate at the audit's start.
  bool MayEraseBlobs(const Key& key, MoveId move_id) const;
  bool IsImporting(const Key& key) const;
  // Returns MayEraseBlobs.
  Task<bool> EraseBlobs(const Key& key, MoveId move_id, std::vector<std::string> blob_keys);
  Task<> AuditCopiedFile(Key key);
  Task<> RunBarrierSweep();
  Task<Result<>> AuditInBackground(Key key, CopyMode mode);
  Task<> WaitWhileFileChanges(const Audit& audit);
  Task<Result<>> CopyUntilComplete(Key key);
  Task<Audit> CopyReferencedBlobs(Key key, CopyMode mode);
  Task<> CopyBlobsOfValue(Audit& audit, Value value);
  // Returns true if the replica then has all of `blob_ids`.
  Task<bool> CopyBlobs(Audit& audit, std::span<const BlobId> blob_ids);
  // Forgets an expired retention, so that the next one starts after the caller has freed the garbage.
  bool MayFreeGarbage(const Key& key);
  bool IsBackingOff(const Key& key, Version version);
  void ExtendBackoff(const Audit& audit);
  Task<> CopyBlobsOfPage(Audit& audit, const ExtentMap& map, size_t page_index);
  // Whether the version of the complete `audit` is chosen, or else the set's current one is complete here.
  Task<bool> HasChosenBlobs(const Audit& audit);
  Task<Audit> AuditSnapshot(const Audit& previous, const Snapshot& snapshot);
  Task<> FreeGarbageOfOvertakenAudit(const Audit& overtaken, MoveId move_id);
  Task<Result<Extents>> LoadPage(const Audit& audit, const BlobId& page_id);
  // Returns false if `version` is still not known to be chosen after a short wait.
  Task<bool> WaitUntilChosen(const Key& key, Version version);
  // REQUIRES: the audited version is chosen, and the audit has all pages.
  Task<> FreeUnreferencedBlobs(Audit& audit, MoveId move_id);

  HealContext& context_;
  BlobCopier& copier_;
  BlobStream& stream_;
  std::set<Key> background_keys_;
  std::set<Key> locked_small_files_;  // Their lock in the heal domain covers the whole file.
  ExpiringMap<Backoff> backoffs_;
  ExpiringMap<TimePoint> retention_ends_;
  uint64_t started_barrier_count_ = 0;
  uint64_t finished_barrier_count_ = 0;
  bool is_last_barrier_complete_ = false;
  Signal barrier_finished_{context_.scheduler};
  TaskScope barriers_;
  TaskGroup copied_file_audits_{context_.scheduler};
};

}  // namespace mendfs
