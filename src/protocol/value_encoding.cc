// The field numbers of values, which are part of the disk and wire formats. See base/tagged_codec.h.
#include "base/tagged_codec.h"
#include "protocol/positional_value.h"
#include "protocol/value.h"

namespace mendfs {

template <>
inline constexpr auto kFields<ExtentMap> = std::tuple{
    Field{1, &ExtentMap::pages},
    Field{2, &ExtentMap::edits},
    Field{3, &ExtentMap::generation},
};

template <>
inline constexpr auto kFields<LockHolder> = std::tuple{
    Field{1, &LockHolder::id},           Field{2, &LockHolder::family},
    Field{3, &LockHolder::process_id},   Field{4, &LockHolder::renewal_count},
    Field{5, &LockHolder::close_state},  Field{6, &LockHolder::locks},
    Field{7, &LockHolder::joined_count}, Field{8, &LockHolder::foreign_count},
    Field{9, &LockHolder::waits},
};

template <>
inline constexpr auto kFields<DirectorySummary> = std::tuple{
    Field{1, &DirectorySummary::is_complete},        Field{2, &DirectorySummary::latest_clock},
    Field{3, &DirectorySummary::latest_time},        Field{4, &DirectorySummary::shards},
    Field{5, &DirectorySummary::late_change_clocks}, Field{6, &DirectorySummary::late_stamp_clock},
    Field{7, &DirectorySummary::late_stamp_time},
};

template <>
inline constexpr auto kFields<Inode> = std::tuple{
    Field{1, &Inode::mode},
    Field{2, &Inode::user_id},
    Field{3, &Inode::group_id},
    Field{4, &Inode::size},
    Field{5, &Inode::device},
    Field{6, &Inode::access_time},
    Field{7, &Inode::modification_time},
    Field{8, &Inode::change_time},
    Field{9, &Inode::link_ids},
    Field{10, &Inode::extent_map},
    Field{11, &Inode::symlink_target},
    Field{12, &Inode::extended_attributes},
    Field{13, &Inode::lock_holders},
    Field{14, &Inode::parent_id},
    Field{15, &Inode::move_sequence},
    Field{16, &Inode::overridden_shard_time},
    Field{17, &Inode::overridden_change_clock},
    Field{18, &Inode::change_clock},
    Field{19, &Inode::summary},
    Field{20, &Inode::overridden_shards},
    Field{21, &Inode::recovered_name_slot},
    Field{22, &Inode::further_recovered_name_slots},
    Field{90, &Inode::layout_change},
    Field{170, &Inode::project_id},
    Field{171, &Inode::project_clock},
    Field{172, &Inode::project_settings},
    Field{175, &Inode::awaits_first_link},
    Field{176, &Inode::foreign_links},
    Field{180, &Inode::trash_link_ids},
    Field{181, &Inode::trash_pin},
    Field{182, &Inode::trash_seconds},
    Field{183, &Inode::keeper_state},
};

template <>
inline constexpr auto kFields<Link> = std::tuple{
    Field{1, &Link::file_id},
    Field{2, &Link::id},
    Field{3, &Link::type},
    Field{180, &Link::removal},
};

template <>
inline constexpr auto kFields<Creation> = std::tuple{
    Field{1, &Creation::inode},
    Field{2, &Creation::ballot},
    Field{150, &Creation::ballot_set_index},
};

template <>
inline constexpr auto kFields<Intent> = std::tuple{
    Field{1, &Intent::id},
    Field{2, &Intent::commit_key},
    Field{3, &Intent::required_link_id},
    Field{4, &Intent::moved_directory_id},
};

template <>
inline constexpr auto kFields<Receipt> = std::tuple{
    Field{1, &Receipt::id},
    Field{2, &Receipt::time},
    Field{3, &Receipt::intent_keys},
    Field{4, &Receipt::displaced_link},
    Field{5, &Receipt::renamed_file_id},
    Field{6, &Receipt::move_sequence},
    Field{170, &Receipt::project_id},
};

template <>
inline constexpr auto kFields<Entry> = std::tuple{
    Field{1, &Entry::link},        Field{2, &Entry::creation},     Field{3, &Entry::receipts},
    Field{4, &Entry::change_time}, Field{5, &Entry::change_clock}, Field{6, &Entry::link_clock},
};

template <>
inline constexpr auto kFields<Guard> = std::tuple{};

template <>
inline constexpr auto kFields<Counter> = std::tuple{
    Field{1, &Counter::count},
    Field{2, &Counter::deferred_moves},
};

template <>
inline constexpr auto kFields<SlotGate> = std::tuple{
    Field{1, &SlotGate::state},
    Field{2, &SlotGate::move_id},
    Field{3, &SlotGate::seal_id},
    Field{4, &SlotGate::other_set_index},
    Field{5, &SlotGate::horizon},
    Field{6, &SlotGate::handover_clock},
    Field{7, &SlotGate::keeps_orphans},
    Field{8, &SlotGate::needs_release},
    Field{9, &SlotGate::seal_timeout_nanoseconds},
    Field{10, &SlotGate::arrival_move_id},
    Field{11, &SlotGate::erased_move_id},
    Field{12, &SlotGate::kept_file_ids},
    Field{13, &SlotGate::kept_files_move_id},
};

template <>
inline constexpr auto kFields<EncodedLayout> = std::tuple{
    Field{1, &EncodedLayout::bytes},
};

template <>
inline constexpr auto kFields<Value> = std::tuple{
    MakeVariantField<Inode>(1, &Value::content),
    MakeVariantField<Guard>(2, &Value::content),
    MakeVariantField<Entry>(3, &Value::content),
    MakeVariantField<Counter>(4, &Value::content),
    Field{5, &Value::intent},
    Field{6, &Value::fence},
    Field{7, &Value::authors},
    Field{8, &Value::horizon},
    Field{9, &Value::new_blobs},
    Field{10, &Value::erased_intent_id},
    Field{11, &Value::is_erased_intent_committed},
    MakeVariantField<SlotGate>(150, &Value::content),
    MakeVariantField<EncodedLayout>(151, &Value::content),
};

namespace {

// Precedes the fields. A positional value starts with a byte of at most 4, and no record is the empty string.
constexpr char kTaggedValueMarker = 5;
// Holds every value of a publish.
constexpr size_t kReservedBytes = 320;

}  // namespace

template <>
std::string Encode(const Value& value) {
  std::string bytes;
  bytes.reserve(kReservedBytes);
  bytes += kTaggedValueMarker;
  AppendTagged(value, bytes);
  return bytes;
}

template <>
Result<Value> Decode(std::string_view bytes) {
  if (bytes.starts_with(kTaggedValueMarker)) return DecodeTagged<Value>(bytes.substr(1));
  Decoder decoder(bytes);
  return DecodePositionalValue(decoder);
}

bool HasTrailingBytes(std::string_view bytes) {
  if (bytes.starts_with(kTaggedValueMarker)) return false;
  Decoder decoder(bytes);
  return DecodePositionalValue(decoder) && !decoder.IsAtEnd();
}

bool AreEqualValues(std::string_view first, std::string_view second) {
  if (first == second) return true;
  const Result<Value> first_value = Decode<Value>(first);
  const Result<Value> second_value = Decode<Value>(second);
  return first_value && second_value && Encode(*first_value) == Encode(*second_value);
}

}  // namespace mendfs
