#include "client/health/invalid_keys.h"

#include "client/transaction/materialize.h"
#include "client/transaction/settle.h"
#include "rpc/retry.h"

namespace mendfs {

Task<Result<>> RemoveInvalidKey(Session& session, Key key) {
  MENDFS_CHECK(!IsCanonicalKey(key));
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, co_await session.reader.Read(key));
  const Entry& entry = snapshot->value.GetEntry();
  std::vector<Receipt> receipts = entry.receipts;
  // A directory may have a valid name as well, and its inode does not tell.
  if (entry.link && !entry.link->IsDirectory()) receipts.push_back({.displaced_link = entry.link});
  CO_RETURN_IF_ERROR(MarkNotApplied(co_await ApplyReceipts(session, key, receipts)));
  co_return MarkNotApplied(co_await session.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
    DeleteContent(session, proposal);
    return {};
  }));
}

}  // namespace mendfs
