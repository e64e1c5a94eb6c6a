// The messages for a replica that cannot prove its log complete. They need the admin key, and a replica
// that is starting answers them too.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/keys.h"
#include "protocol/membership_messages.h"
#include "protocol/version.h"

namespace mendfs {

// The start of the receiver that the sender has checked. Any other start or epoch refuses the request.
struct CheckedPeer {
  uint64_t boot_id = 0;
  Epoch epoch = 0;
};

struct KeyVersion {
  Key key;
  Version version;
};

// The deferred keys precede the pending rows, because a key moves only in that direction.
struct UndecidedKeyCursor {
  uint32_t deferred_batch_index = 0;
  Key pending_begin;
};

struct ListUndecidedKeysReply {
  std::vector<KeyVersion> keys;
  std::optional<UndecidedKeyCursor> next_cursor;
  MembershipVote membership_vote;
};

// Lists the versions that no peer of the receiver is known to hold. A key may be listed more than once.
struct ListUndecidedKeysRequest {
  using Reply = ListUndecidedKeysReply;
  CheckedPeer peer;
  // The receiver first stops accepting lower ballots, which could still form a quorum with a lost vote.
  Clock fence_clock = 0;
  UndecidedKeyCursor cursor;
};

struct StoredVersion {
  Version version;
  uint8_t lost_holder_mask = 0;  // With `is_lost`: LostKey::holders.
  bool is_lost = false;
};

struct ReadVersionsRequest {
  using Reply = std::vector<StoredVersion>;
  CheckedPeer peer;
  std::vector<Key> keys;
};

struct ReadReply;

// A prepare whose quorum is the sender and the receiver.
struct PrepareRewriteRequest {
  using Reply = ReadReply;
  CheckedPeer peer;
  Key key;
  Ballot rewrite_ballot;
};

// An operator lets the receiver's current start vote without this member, if it is silent. The reply is true.
struct SkipPeerRequest {
  using Reply = bool;
  uint32_t server_index = 0;
  MemberId member_id = 0;
};

enum class StartVerdict : uint8_t {
  kUnknown,  // The receiver has no shutdown of this member.
  kCurrent,
  kRolledBack,
};

// To a server outside the sender's set. A shutdown makes it a witness, which then checks each start against
// the highest `position` that it has stored. The reply follows the disk write.
struct WitnessStartRequest {
  using Reply = StartVerdict;
  uint32_t member_index = 0;
  MemberId member_id = 0;
  HistoryId adoption_id = 0;  // An adoption continues from an earlier position.
  uint64_t boot_id = 0;
  uint64_t boot_position = 0;  // See PeerHeader.
  uint64_t position = 0;
  bool is_shutdown = false;
};

}  // namespace mendfs
