// Waits for the outcome of another operation's intent, and aborts that operation only if waiting cannot help.
#pragma once

#include <memory>
#include <optional>

#include "client/session.h"
#include "register/fifo_lock.h"

namespace mendfs {

// Every policy but kFenceAtOnce leaves an intent to its owner for Timing::lock_duration.
enum class FencePolicy : uint8_t {
  kWaitForOwner,  // Then waits while the owner holds the lock of ProtectIntent.
  kIgnoreOwner,   // For a caller that the owner may be waiting for.
  kFenceAtOnce,
};

// Of two operations that hold intents, the younger one waits and the older one fences, so no wait is
// circular. `own_id` is the id of the caller's intents, if it has any.
FencePolicy ChooseFencePolicy(const Intent& intent, std::optional<OperationId> own_id);

// Returns the receipt if the intent that was found on `key` has committed. Without one, the intent has either
// aborted, or been settled and is no longer on the key.
Task<Result<std::optional<Receipt>>> DecideIntent(Session& session, const Key& key, const Intent& intent,
                                                  FencePolicy policy);

// Returns the value's intent, unless a new one may overwrite it: that of a change under file locks which its
// client has released since.
std::optional<Intent> FindBlockingIntent(const Value& value);

// Returns the receipt if the intent has committed and is not settled. Otherwise it never commits afterwards.
// On a contended commit key, the fence queues behind a commit that is already waiting.
Task<Result<std::optional<Receipt>>> FenceIntent(Session& session, const Intent& intent);

// Waits until the earlier operations in the queue of `key` have finished. Operations that queue neither wait
// for nor fence each other's intents. During an outage, an interrupted call continues without the lock.
// REQUIRES: the caller has no intent.
Task<std::unique_ptr<FifoLock>> WaitInOperationQueue(Session& session, Key key);

// While the result exists, other clients know that the owner of `intent` is alive. It costs messages, and so
// is for operations that take many rounds, or that have been fenced before.
[[nodiscard]] std::unique_ptr<FifoLock> ProtectIntent(Session& session, const Intent& intent);

}  // namespace mendfs
