// Observation and mutation points for the simulator. Without installed hooks each costs one branch.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace mendfs {

// Rules that the simulator disables one at a time, to show that its checkers detect the consequence.
enum class SafetyRule : uint8_t {
  // Scripted runs detect the removal of the rules that have a comment, which says what goes wrong.
  kConnectionNamesMember,         // A reused server answers for its former set.
  kMembershipNeedsQuorum,         // An epoch has two memberships.
  kMembershipAdoptsAccepted,      // The same.
  kClaimIsDurable,                // A spare is in two sets.
  kNewStoreGetsNewId,             // Its peers take it for a rollback of the lost one.
  kVotesShareEpoch,               // A vote of a lost disk completes a quorum.
  kPredecessorWasVoter,           // A learner takes over an incomplete copy.
  kPredecessorIsDirect,           // It takes over the records of an earlier member.
  kPredecessorLogIsChecked,       // It takes over a backup.
  kSuccessorWaitsForLeases,       // It changes a value on which its predecessor has granted a lease.
  kReleaseNeedsBarriers,          // A retired member erases a copy that the set needs.
  kRejoinDiscardsRecords,         // A returning member revives a deleted name.
  kOutdatedCallerIsRefused,       // An older client reads formats that it does not know.
  kOutdatedServerRefuses,         // An older server stores them.
  kOutdatedProgramRefusesStore,   // An older server opens a store that has them.
  kNewFormatsNeedRequiredLevel,   // A server stores them, and still serves older programs.
  kRepliesSpreadFeatureLevels,    // A rebuilt server votes, and serves older programs.
  kFeatureLevelsAreStored,        // A restarted set serves older programs.
  kFinalizationHasTwoPhases,      // One set has the new formats while another serves older programs.
  kSupersedingNeedsHistory,       // An old replica with a higher epoch supersedes a restored set.
  kClientChecksHistory,           // A client uses the old replicas of a restored set.
  kDivergedSetStopsVotes,         // Two histories of a set serve clients.
  kDivergedStoreIsKept,           // A retired member erases the only store of its history.
  kAdoptionPrecedesWrites,        // An old replica supersedes the writes to adopted backups.
  kOldStoreIsQuarantined,         // A store is erased that is newer than an unrecorded adoption.
  kPageLeaseChecksVersion,        // A change that one replica had accepted before its grant passes the lease.
  kPageLeaseHasNoGap,             // A renewal keeps the pages from before a change.
  kInvalidationExtendsPageLease,  // A change passes a holder that is still dropping its pages.
  kChangeWaitsForPageDrop,        // A change passes a stopped holder whose many pages are being dropped.
  kOwnChangeDropsLeasedInode,     // A page read uses the inode from before the holder's own write.
  kRewriteRecallsOwnPages,        // The holder completes the change of another client, and keeps its pages.
  kUnprovenLogNeedsBothPeers,     // A disk votes without writes that it lost in a power cut.
  kCrashNeedsVolatileWatermark,   // The same for a disk that was detached.
  kStartNeedsWitness,             // The same after a rollback to a shutdown.
  kWitnessStoresStart,            // The same.
  kStartNeedsTwoWitnesses,        // The same after a shutdown that has named three.
  kExternalWitnessStoresStart,    // The same.
  kFirstVoteNeedsBothPeers,       // Two formatted disks serve an empty set.
  kSkippedStoreIsKept,            // A server erases a write that its peers have voted without.
  kLostVotesAreReplaced,          // A lost write stays on one replica.
  kLostMembershipVoteIsReplaced,  // An epoch has two memberships.
  kPeersRefuseEarlierBallots,     // A late accept completes a quorum with a lost vote.
  kBlobsNeverShrink,              // A late copy of a blob's prefix erases acknowledged appends.
  kVotesShareRecovery,            // A read combines replies from before and after the loss of a write.
  kPollsShareRecovery,            // The same for the replies of two polls.
  kRecoveryPrecedesListing,       // A late vote on the membership completes a quorum with a lost one.
  kUnwitnessedStartIsStored,      // A rollback to a shutdown passes a witness that had been skipped.
  kUndetectedRollbackIsReported,  // A set that has voted without confirmed writes reports nothing.
  kRetiredHolderIsAwaited,        // A disk votes without a lost write that a retired member holds.
  kOpenFilesAreRestored,          // An open file is deleted, because its report was lost in a power cut.
  kReplacementNeedsSlowMember,    // An overload starts a rebuild.
  kReplacementNeedsGrowingBacklog,  // A slow member is replaced while it catches up.
  kReplacementNeedsCurrentPeers,    // A rebuild starts beside a second member that lags.
  kFlappingNeedsStablePeers,        // The outages of a whole set start a rebuild.
  kUnstableMembersAreLimited,       // Many slow or flapping members are replaced at once.
  kAbsencesAddUp,                   // A flapping member is never replaced.
  kFlappingMemberStaysRetired,      // It displaces its successor.
  kGateRefusesAccepts,              // An old client writes at the source after the move.
  kGateRefusesReads,                // It reads there.
  kTwoWitnesses,                    // The image of a slot misses an acknowledged write.
  kWitnessIsSealed,                 // The same.
  kImageTakesHigherVersion,         // The same.
  kWitnessFollowsChosenSeal,        // An unchosen seal is undone after its replica was a witness.
  kWitnessHasNoLease,               // A cached value outlives the move.
  kWitnessHasTracker,               // A restarted replica reports no change.
  kTrackerKeepsTombstones,          // A file revives whose tombstone the source has dropped.
  kAbortDiscardsWitnesses,          // The mover commits an image from before an abort.
  kCommitComparesSeal,              // The same.
  kReopenFollowsChosenAbort,        // Replicas serve on an unchosen gate, and the commit wins.
  kOpenFollowsChosenCommit,         // The abort wins after the destination has opened.
  kLearnerCopiesGate,               // A rebuilt replica and a lagging one serve a moved slot.
  kCommitFollowsImports,            // The destination opens without a record.
  kMoveIdIncreases,                 // A frozen mover disturbs its successor.
  kSealChecksMoveId,                // The same.
  kImportChecksMoveId,              // The same.
  kScanCoversThreeReplicas,         // The import of a dead mover revives a deleted file.
  kBlobsFollowLastImport,           // The destination lacks a blob that it has freed during the move.
  kGateCarriesHorizon,              // An absent key loses its fence and its history.
  kCollectorNeedsOwnedGate,         // A set without the client's report deletes an open file.
  kCollectorIgnoresRedirect,        // The same.
  kOrphansHaveGracePeriod,          // The same.
  kGateIsCheckedAfterWait,          // A request that has waited passes a gate that was sealed meanwhile.
  kRecoveredSetChecksGates,         // A slot has two owners after `server recover`.
  kUnlinksFollowSlot,               // A replaced file shows its old link count after a move.
  kShardChangesFollowSlot,          // A directory's times go back after a move.
  kRedirectKeepsAttempt,            // A change that the move has copied is applied again.
  kReportFollowsSlot,               // The new set of a slot deletes an open file.
  kSlotReleaseNeedsBarriers,        // The source erases a slot of which the destination lacks a copy.
  kErasureIsRecorded,               // A slot returns to a set that has erased it.
  kReleaseReadsOwnerGate,           // A slot map alone makes a set erase the only copy of a slot.
  kReturnedSlotAwaitsRepair,        // The removal of a revived name there deletes a named file.
  kKeptFilesFollowSlot,             // The destination deletes a file that is open at the source.
  kLostReportsKeepOrphans,          // A restart on full disks deletes an open file.
  kOpenRenewsOrphan,                // A file is deleted just after its open.
  kEpochFollowsSlot,                // The versions of a slot decrease at its move.
  kImageRespectsGuards,             // An unchosen name appears in a removed directory.
  kAcknowledgeAfterSync,
  kCeilingAfterRestart,
  kFloorAfterEviction,
  kContinueFromHigherVersion,
  kReadNeedsAgreement,
  kVerifyIdentity,
  kVerifyMessageChecksum,
  kVerifyBlobChecksums,
  kRetryChecksAuthors,
  kRepairCarriesBlobs,
  kLearnNeedsChosen,
  kDropNeedsAllReplicas,
  kRestartMarksDeferredKeys,
  kFreeNeedsChosen,
  kCommitChecksFence,
  kReaderFollowsIntent,
  kReaderRereadsSource,
  kRenameRecordsRecoveredSource,   // The removal of a revived name deletes a file that has another name.
  kRenameWaitsForLinkCount,        // An open file that a rename has replaced shows its old link count.
  kReaderFollowsAnnouncedUnlink,   // The same for a file that no client had open.
  kAnnouncedUnlinkExcludesLeases,  // The same under a lease.
  kAnnouncedUnlinkIsDurable,       // The same after a restart of the inode's replicas.
  kAnnouncedUnlinksAreCopied,      // The same after the loss of a disk.
  kLostAnnouncementsAreRestored,   // The same after a salvage of the index.
  kAnnouncementCoversOneLease,     // The same for a commit that follows the restoration.
  kDamageSparesIntactChunks,       // A bad block destroys the last copy of other writes.
  kHealJoinsPartialBlobs,          // Intact writes stay on one disk.
  kAnnouncedUnlinkEndsWithFence,   // The same if the rename commits after a pause.
  kGuardRefusesAccepts,
  kMoveChecksAncestors,
  kRecallEndsWriteLease,       // The creator of a file misses the change of another client.
  kOnlyAuthorEndsWriteLease,   // The same.
  kLinkedInodeNeedsAgreement,  // A lookup returns the attributes of a replica that has missed a change.
  kLateReportRereadsInode,     // An open returns a deleted file.
  kAcceptWaitsForLeases,
  kRenewalChecksVersion,
  kCacheChecksVersion,
  kRepackChecksVersion,
  kLearnerCopiesBothPeers,
  kRecallWaitsForKernel,
  kAcceptWaitsForPageLeases,
  kRecallWaitsForPages,
  kPageReadChecksRecall,
  kTimersStopWithoutQuorum,
  kAcceptChecksValue,
  kLostKeysAreRestored,
  kRevertNeedsTwoRefusals,
  kOldRecordsCheckHorizon,
  kLoggedTombstonesAreHeld,
  kRangeChecksumsAreCompared,
  kProgressFollowsIngestion,
  kRebuiltFilesAreAudited,
  kAuthorsOutlastOutages,
  kSummaryIsRepublished,
  kOvertakenChangeIsRestamped,
  kListingIsObservation,          // A directory's times miss a change that a listing has missed.
  kLookupIsObservation,           // The same for a lookup.
  kLeaseIsObservation,            // The same for a lookup under a lease.
  kShardReadIsObservation,        // They miss a delayed change, although they were read during the delay.
  kClockJumpChecksStamp,          // They miss the change of a client whose logical clock is behind.
  kOnlyChosenStampsShow,          // They show a change before it is chosen, and then miss it.
  kStatReadsUnpublishedShards,    // They stand still while the servers of a set reach no peer.
  kAbandonedRenameIsUnpublished,  // They miss a dead client's rename onto a set that no server reaches.
  kStreamedGarbageIsFreed,
  kAppendNeedsPrefix,
  kFailureClosesBlob,
  kAuditComparesSizes,
  kMergeKeepsGrowingEdit,
  kComparisonSeesAppends,          // A compare-and-write undoes an append.
  kTrashChecksLink,                // A removal is final for a file that has just taken the name.
  kTrashHidesFailedRemovals,       // A restore gives a second name to a file that was never removed.
  kTrashExpiryNeedsBothClocks,     // The removals of a client whose wall clock is behind expire early.
  kTrashAgeOmitsOutages,           // An item expires while all servers are stopped.
  kPurgeRereadsRetention,          // A running purge ignores a raised trash_seconds.
  kSpacePurgeCountsOrphans,        // The purge for space repeats until its files are deleted.
  kSpacePurgeNeedsClaim,           // Two keepers purge for the same space.
  kTrashRecordNeedsPin,            // A file is deleted before one of its items has expired.
  kRestoreChecksDirectory,         // A file returns into a directory that more users can read.
  kRenameLabelsFile,               // A new project misses a file that is renamed during its walk.
  kLabelingWaitsForCalls,          // It misses a file whose create has read the directory before the walk.
  kSlowCallChecksProject,          // The same for a create that outlasts that wait.
  kSlowCallRereadsDirectory,       // A paused call commits long after a chmod, and skips a new trash.
  kReaderDecidesOwnRename,         // A rename commits after EIO, while its source is being written again.
  kReaderFollowsPendingLink,       // A link that fails raises the link count.
  kLabelCheckPrecedesSettling,     // The same if the client or server that checks the label dies.
  kLabelingRepeatsAfterMove,       // It misses a directory that is renamed during its walk.
  kLabelingFollowsMovedDirectory,  // It includes a directory that has left its tree.
  kUsageScanSeesChanges,           // A replica miscounts an inode that changes during its scan.
  kUsageNeedsCurrentReplica,       // The usage of a project omits the changes that a replica has missed.
  kUsageCoversAllSlots,            // It omits a slot that is moving.
};

// A fault of the simulator waits for this branch.
inline constexpr std::string_view kTakeoverBranch = "promise supersedes another proposer";
// After this branch, a directory's times may change although no call is running.
inline constexpr std::string_view kAbandonedStampBranch = "abandoned change restamped";

class TestHooks {
 public:
  virtual ~TestHooks() = default;
  virtual bool IsDisabled(SafetyRule rule) const = 0;
  virtual void CountBranch(std::string_view name) = 0;
  // A server starts a request that could have waited, for which a simulated host may be charged CPU time.
  virtual void RecordDispatch() {}

  size_t max_scan_row_count = SIZE_MAX;
  size_t max_unsynced_bytes = SIZE_MAX;
  size_t max_control_bytes = SIZE_MAX;
  size_t max_window_bytes = SIZE_MAX;
  size_t max_missed_log_bytes = SIZE_MAX;
  size_t max_separate_holder_count = SIZE_MAX;
  size_t min_stream_bytes = SIZE_MAX;
  size_t min_garbage_bytes = SIZE_MAX;
  size_t max_import_bytes = SIZE_MAX;
};

inline thread_local TestHooks* test_hooks = nullptr;

inline bool IsEnabled(SafetyRule rule) { return test_hooks == nullptr || !test_hooks->IsDisabled(rule); }

// Lets small runs reach the second page of a scan.
inline size_t LimitScanRowCount(size_t row_count) {
  return test_hooks == nullptr ? row_count : std::min(row_count, test_hooks->max_scan_row_count);
}

// Lets small runs reach a busy replica.
inline size_t LimitUnsyncedBytes(size_t byte_count) {
  return test_hooks == nullptr ? byte_count : std::min(byte_count, test_hooks->max_unsynced_bytes);
}

// Lets small runs reach the bulk connection.
inline size_t LimitControlBytes(size_t byte_count) {
  return test_hooks == nullptr ? byte_count : std::min(byte_count, test_hooks->max_control_bytes);
}

// Lets small runs fill its window.
inline size_t LimitWindowBytes(size_t byte_count) {
  return test_hooks == nullptr ? byte_count : std::min(byte_count, test_hooks->max_window_bytes);
}

// Lets small runs fill the log of what a peer has missed.
inline size_t LimitMissedLogBytes(size_t byte_count) {
  return test_hooks == nullptr ? byte_count : std::min(byte_count, test_hooks->max_missed_log_bytes);
}

// Lets small runs join a lock holder.
inline size_t LimitSeparateHolderCount(size_t holder_count) {
  return test_hooks == nullptr ? holder_count : std::min(holder_count, test_hooks->max_separate_holder_count);
}

// Lets small runs copy blobs in disk order.
inline size_t LimitMinStreamBytes(size_t byte_count) {
  return test_hooks == nullptr ? byte_count : std::min(byte_count, test_hooks->min_stream_bytes);
}

// Lets small runs repack a blob.
inline size_t LimitMinGarbageBytes(size_t byte_count) {
  return test_hooks == nullptr ? byte_count : std::min(byte_count, test_hooks->min_garbage_bytes);
}

// Lets small runs import a file with several accepts, and reach a large or busy slot.
inline size_t LimitImportBytes(size_t byte_count) {
  return test_hooks == nullptr ? byte_count : std::min(byte_count, test_hooks->max_import_bytes);
}

// Records that a rare branch was reached. `name` is a string literal.
inline void CountBranch(std::string_view name) {
  if (test_hooks != nullptr) test_hooks->CountBranch(name);
}

}  // namespace mendfs

// A MENDFS_CHECK that costs too much for production, and runs only in the simulator.
#define MENDFS_SLOW_CHECK(condition) MENDFS_CHECK(::mendfs::test_hooks == nullptr || (condition))
