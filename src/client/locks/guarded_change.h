// Orders a change before the eviction of its caller's locks on other files. Each locked inode gets an intent
// that names the changed key and never commits, so an eviction must first raise that key's fence.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "client/credentials.h"
#include "client/session.h"

namespace mendfs {

// Runs `change`, which takes effect with one update of `key`, whose mutator calls CheckLockIntent with
// `credentials`. Fails with EIO if one of `guards` has been lost. REQUIRES: no guard is on `key`.
Task<Result<>> ApplyGuardedChange(Session& session, Credentials& credentials, std::vector<LockGuard> guards,
                                  Key key, absl::FunctionRef<Task<Result<>>()> change);

// Fails if the intents of the running ApplyGuardedChange have been fenced, which makes it start again.
Result<> CheckLockIntent(const Credentials& credentials, const Proposal& proposal);

}  // namespace mendfs
