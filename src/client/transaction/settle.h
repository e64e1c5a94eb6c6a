// Finishes changes that span several registers. Every step is idempotent and open to any client or server,
// so a client that dies leaves nothing that others cannot finish.
#pragma once

#include <optional>
#include <span>

#include "client/session.h"
#include "client/transaction/intent_decision.h"

namespace mendfs {

// Removes `link` from the inode, if it is still there. REQUIRES: `receipt` has displaced it.
void EraseLink(Session& session, Proposal& proposal, const Link& link, const Receipt& receipt);

// The same for receipt.displaced_link, as an update of its inode.
Task<Result<>> RemoveLink(Session& session, Key commit_key, Receipt receipt);

// Advances the change time of receipt.renamed_file_id, and gives a moved directory `parent_id`. Sets
// `has_other_label` if a renamed file that is no directory has not had the label of its destination.
Task<Result<>> UpdateRenamedFile(Session& session, const Receipt& receipt, FileId parent_id,
                                 bool* has_other_label = nullptr);

// Removes the intent of the key's value. REQUIRES: DecideIntent has returned `receipt`, or none if it is
// null.
void EraseIntent(const Session& session, const Key& key, Value& value, const Receipt* receipt);

// Decides the intent found on `key` and removes it.
Task<Result<>> ResolveIntent(Session& session, const Key& key, const Intent& intent, FencePolicy policy);

// Puts `intent` on the key, after `mutator` has run, once the key has no other intent. A failure means that
// the caller's operation was not applied.
Task<Result<>> PlaceIntent(Session& session, const Key& key, const Intent& intent, Mutator mutator);

// Removes the caller's own intents. REQUIRES: no commit of `id` can take effect. Errors are left to servers.
Task<> WithdrawIntents(Session& session, std::span<const Key> keys, OperationId id);

// Does what `receipts` of `entry` list, checks the labels of their files, and then drops them from the entry.
Task<Result<>> SettleReceipts(Session& session, const Key& commit_key, const Entry& entry,
                              std::span<const Receipt> receipts);
// Its first and last step. The last requires that the first has succeeded. See also NeedsLabelCheck.
Task<Result<>> ApplyReceipts(Session& session, const Key& commit_key, std::span<const Receipt> receipts,
                             bool* has_other_label = nullptr);
Task<Result<>> DropReceipts(Session& session, const Key& commit_key, std::span<const Receipt> receipts);
// Leaves errors and label checks to others, and returns early if it finds that a receipt needs a set without
// a quorum.
Task<> SettleReachableReceipts(Session& session, Key commit_key, const Entry& entry);

// REQUIRES: the file is materialized, and its label needs no further check.
Task<Result<>> DropCreation(Session& session, const Key& entry_key, FileId file_id);

// Settles whatever `value`, a chosen value of `key`, leaves unfinished, except an orphan.
Task<Result<>> SettleValue(Session& session, const Key& key, const Value& value);
Task<Result<>> SettleKey(Session& session, Key key);

// Deletes the inode if it is an orphan whose latest change is still `last_author`, and if `may_delete` is
// true after the prepare.
Task<Result<>> DeleteOrphan(Session& session, Key inode_key, OperationId last_author,
                            absl::FunctionRef<bool()> may_delete);

// See Proposer::resolve_guard.
Task<Result<bool>> ResolveGuard(Session& session, Key guard_key);

}  // namespace mendfs
