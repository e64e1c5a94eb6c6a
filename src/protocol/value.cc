#include "protocol/value.h"

#include <algorithm>

namespace mendfs {
namespace {

bool HasContentOfKind(const Value& value, KeyKind kind) {
  switch (kind) {
    case KeyKind::kInode:
      return std::holds_alternative<Inode>(value.content);
    case KeyKind::kGuard:
      return std::holds_alternative<Guard>(value.content);
    case KeyKind::kEntry:
      return std::holds_alternative<Entry>(value.content);
    case KeyKind::kSlotGate:
      return std::holds_alternative<SlotGate>(value.content);
    case KeyKind::kLayout:
      return std::holds_alternative<EncodedLayout>(value.content);
    case KeyKind::kAllocator:
    case KeyKind::kMoveLock:
      break;
  }
  return std::holds_alternative<Counter>(value.content);
}

bool HasValidReferences(const Value& value) {
  if (value.intent && !IsValidKey(value.intent->commit_key)) return false;
  if (const Inode* inode = value.FindInode()) {
    return std::ranges::all_of(inode->extent_map.edits, &Extent::IsValid) &&
           std::ranges::is_sorted(inode->extent_map.pages, {}, &Page::begin);
  }
  const Entry& entry = value.GetEntry();
  if (entry.creation && (!entry.link || entry.creation->ballot.clock > kMaxClock)) return false;
  return std::ranges::all_of(entry.receipts, [](const Receipt& receipt) {
    return std::ranges::all_of(receipt.intent_keys, IsValidKey);
  });
}

}  // namespace

const Receipt* Entry::FindReceipt(OperationId operation_id) const {
  const auto receipt = std::ranges::find(receipts, operation_id, &Receipt::id);
  return receipt == receipts.end() ? nullptr : &*receipt;
}

const Entry& Value::GetEntry() const {
  static const Entry kEmptyEntry;
  const auto* entry = std::get_if<Entry>(&content);
  return entry != nullptr ? *entry : kEmptyEntry;
}

bool Value::IsTombstone() const {
  if (intent) return false;
  const auto* entry = std::get_if<Entry>(&content);
  return entry != nullptr ? !entry->link && entry->receipts.empty() : !HasContent();
}

bool Value::IsOrphan() const {
  const Inode* inode = FindInode();
  return inode != nullptr && inode->link_ids.empty();
}

bool Value::IsUnsettled() const {
  return intent || IsOrphan() || GetEntry().creation || !GetEntry().receipts.empty();
}

Clock Value::GetMaxClock() const {
  Clock clock = std::max(fence, horizon);
  const auto include = [&clock](OperationId id) { clock = std::max(clock, id.clock); };
  std::ranges::for_each(authors, include);
  if (intent)
    clock = std::max({clock, intent->id.clock, intent->required_link_id.value_or(OperationId()).clock});
  if (const auto* counter = std::get_if<Counter>(&content))
    std::ranges::for_each(counter->deferred_moves, include, &Intent::id);
  if (const SlotGate* gate = FindGate()) clock = std::max({clock, gate->horizon, gate->handover_clock});
  const Entry& entry = GetEntry();
  clock = std::max(clock, entry.change_clock);
  if (entry.link) include(entry.link->id);
  if (entry.creation) clock = std::max(clock, entry.creation->ballot.clock);
  for (const Receipt& receipt : entry.receipts) {
    include(receipt.id);
    if (receipt.displaced_link) include(receipt.displaced_link->id);
  }
  if (const Inode* inode = entry.creation ? &entry.creation->inode : FindInode()) {
    clock = std::max({clock, inode->change_clock, inode->overridden_change_clock});
    std::ranges::for_each(inode->link_ids, include);
    std::ranges::for_each(inode->lock_holders, include, &LockHolder::id);
  }
  return clock;
}

Result<Value> DecodeValue(std::string_view key, std::string_view bytes) {
  Result<Value> value = Decode<Value>(bytes);
  if (value &&
      ((value->HasContent() && !HasContentOfKind(*value, GetKind(key))) || !HasValidReferences(*value))) {
    return MakeError(EBADMSG, "the value is not valid for {}", FormatKey(key));
  }
  return value;
}

}  // namespace mendfs
