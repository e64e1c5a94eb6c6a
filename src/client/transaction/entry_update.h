// Updates of entry registers, which take the unfinished changes of other clients into account.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "client/session.h"

namespace mendfs {

enum class NameCondition : uint8_t { kNone, kPresent, kAbsent };

struct EntryUpdateOptions {
  std::optional<OperationId> own_id;  // The caller's intent on other keys, if it has one.
  // The update fails with ENOENT or EEXIST once it has proof that this was false at some time during the
  // call. A loser of a race therefore returns, instead of racing again for the next file of that name.
  NameCondition condition = NameCondition::kNone;
  std::optional<Link>* existing_link = nullptr;  // Set with that EEXIST. Its file is materialized.
  // For an operation that has already had a turn on the key, and would lose this one by settling receipts.
  bool uses_max_receipt_limit = false;
  UpdateMode mode = UpdateMode::kCombined;  // Of the first attempt.
};

using EntryMutator = absl::FunctionRef<Result<>(Proposal&, const Entry&)>;

// Runs the mutator once the entry has no intent and its file is materialized. It must call ModifyEntry if it
// succeeds.
Task<Result<>> UpdateEntry(Session& session, const Key& key, EntryUpdateOptions options,
                           EntryMutator mutator);

Entry& ModifyEntry(Proposal& proposal);
// Calls ModifyEntry, and changes the times of the directory.
Entry& ChangeName(Session& session, Proposal& proposal);

}  // namespace mendfs
