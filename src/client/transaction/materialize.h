// Writes the inode, and a directory's guards, that a committed create carries in its entry.
#pragma once

#include "client/session.h"

namespace mendfs {

// Idempotent, and open to any client. Afterwards the registers exist, or have existed and been deleted.
Task<Result<>> Materialize(Session& session, const Key& entry_key, FileId file_id, const Creation& creation);
// Does nothing unless the entry carries a creation.
Task<Result<>> MaterializeEntry(Session& session, const Key& entry_key, const Entry& entry);
// Does nothing unless this session created the file and has not materialized it yet.
Task<Result<>> MaterializeLocalCreation(Session& session, FileId file_id);

// Returns the creation if this session made it and has not materialized it. Valid until a suspension.
const LocalCreation* FindUnmaterialized(const Session& session, FileId file_id);
bool IsKnownMaterialized(const Session& session, FileId file_id);
void MarkMaterialized(Session& session, FileId file_id);
// Whether the inode belongs to an older file with the id of `creation`. See kReusedIdCode.
bool HoldsOtherFile(const Value& value, const Creation& creation);

// Deletes the content of an inode or guard, and fences a late materialization.
void DeleteContent(Session& session, Proposal& proposal);

}  // namespace mendfs
