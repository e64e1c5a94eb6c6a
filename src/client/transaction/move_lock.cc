#include "client/transaction/move_lock.h"

#include "base/test_hooks.h"
#include "client/transaction/settle.h"
#include "protocol/limits.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

Task<bool> CanSettleMove(Session& session, const Intent& move) {
  for (const Key& key : {move.commit_key, MakeInodeKey(move.moved_directory_id)}) {
    if (!co_await session.reader.Read(key, {.is_optional = true})) co_return false;
  }
  co_return true;
}

}  // namespace

Task<Result<MoveTurn>> TakeMoveLock(Session& session, Intent intent, FileId moved_directory_id) {
  intent.moved_directory_id = moved_directory_id;
  MoveTurn turn;
  CO_RETURN_IF_ERROR(
      co_await PlaceIntent(session, MakeMoveLockKey(), intent, [&](Proposal& proposal) -> Result<> {
        auto& counter = proposal.Modify().GetOrCreate<Counter>();
        turn = {++counter.count, counter.deferred_moves};
        return {};
      }));
  // The list would otherwise fill up with the moves of past outages. A failure leaves a move listed.
  for (const Intent& move : turn.deferred_moves) {
    if (turn.deferred_moves.size() >= kMaxDeferredMoveCount / 2 && co_await CanSettleMove(session, move))
      std::ignore = co_await SettleDeferredMove(session, move);
  }
  co_return turn;
}

Task<bool> TryDeferMove(Session& session, const Intent& holder) {
  if (holder.moved_directory_id == 0 || co_await CanSettleMove(session, holder)) co_return false;
  const Result<> result =
      co_await session.proposer.Update(MakeMoveLockKey(), [&](Proposal& proposal) -> Result<> {
        const Value& value = proposal.GetValue();
        const auto* counter = std::get_if<Counter>(&value.content);
        if (!value.intent || value.intent->id != holder.id || counter == nullptr) return MakeError(ESTALE);
        if (counter->deferred_moves.size() >= kMaxDeferredMoveCount) return MakeError(EBUSY);
        proposal.Modify().GetOrCreate<Counter>().deferred_moves.push_back(holder);
        proposal.Modify().intent.reset();
        return {};
      });
  if (result) CountBranch("directory move deferred");
  co_return result.has_value();
}

void EraseDeferredMove(Proposal& proposal, OperationId id) {
  const auto* counter = std::get_if<Counter>(&proposal.GetValue().content);
  const auto has_id = [id](const Intent& move) { return move.id == id; };
  if (counter != nullptr && std::ranges::any_of(counter->deferred_moves, has_id))
    std::erase_if(proposal.Modify().GetOrCreate<Counter>().deferred_moves, has_id);
}

Task<Result<>> SettleDeferredMove(Session& session, const Intent& move) {
  CountBranch("deferred directory move settled");
  CO_ASSIGN_OR_RETURN(const std::optional<Receipt> receipt,
                      MarkNotApplied(co_await FenceIntent(session, move)));
  if (receipt)
    CO_RETURN_IF_ERROR(
        MarkNotApplied(co_await UpdateRenamedFile(session, *receipt, GetFileId(move.commit_key))));
  co_return MarkNotApplied(
      co_await session.proposer.Update(MakeMoveLockKey(), [&](Proposal& proposal) -> Result<> {
        EraseDeferredMove(proposal, move.id);
        return {};
      }));
}

}  // namespace mendfs
