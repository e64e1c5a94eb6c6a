// The walk from the destination of a directory move to the root. Other moves wait for it, so it reads the
// ancestors of a deep directory concurrently. See journal/deep-moves.md.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "client/session.h"

namespace mendfs {

// Returns the probable ancestors of the destination directory, in any order.
using AncestorHints = std::function<std::vector<FileId>()>;

class AncestorCheck {
 public:
  AncestorCheck(Session& session, FileId new_parent_id, AncestorHints get_hints)
      : session_(session), new_parent_id_(new_parent_id), get_hints_(std::move(get_hints)) {}

  // Returns the errno that the move must fail with, or 0. Fails with ECANCELED if too many ancestors are
  // unknown, and then NeedsSearch is true. REQUIRES: the caller holds the move lock.
  Task<Result<int>> CheckMove(FileId moved_id);
  // Whether the result of CheckMove depends on the parent of `directory_id`.
  bool HasPassed(FileId directory_id) const {
    return std::ranges::find(known_ids_, directory_id) != known_ids_.end();
  }
  bool NeedsSearch() const { return needs_search_; }
  // Finds the ancestors one after another, for which the caller should hold no lock. Fails with ELOOP.
  Task<Result<>> SearchAncestors();

 private:
  // Like CheckMove. Replaces `known_ids_` with the ancestors that it has passed.
  Task<Result<int>> WalkToRoot(FileId moved_id, size_t max_read_count);

  Session& session_;
  FileId new_parent_id_;
  AncestorHints get_hints_;
  std::vector<FileId> known_ids_;
  bool needs_search_ = false;
};

}  // namespace mendfs
