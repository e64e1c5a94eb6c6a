// A server outside a set that witnesses the starts of one of its members. With it, a start after a shutdown
// needs any two of three servers instead of one particular peer. See journal/admission.md.
#pragma once

#include <array>
#include <optional>

#include "server/heal/heal_context.h"

namespace mendfs {

// By replica index.
using PeerStatuses = std::array<std::optional<ServerStatus>, kReplicaCount>;

// For a shutdown. Returns a server that has stored it, and that shares no host with a member and no failure
// domain with a peer, if one answers in time.
Task<std::optional<Member>> RegisterExternalWitness(HealContext& context, const PeerStatuses& peer_statuses);

struct ExternalAnswer {
  bool has_checked = false;
  bool has_stored = false;  // A position that this start has announced.
};

// Stops the replica if the witness has seen a later state of its store.
Task<ExternalAnswer> AskExternalWitness(HealContext& context);

// The witness's side. It keeps one row for each member index.
Task<StartVerdict> WitnessStart(Store& store, WitnessStartRequest request);

}  // namespace mendfs
