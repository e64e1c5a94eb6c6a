#include "server/storage/evacuator.h"

#include <algorithm>

#include "base/key_order.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

// Bounds on one step, which keep the scheduler's thread and the disk available to the foreground.
constexpr size_t kStepBlobCount = 1024;
constexpr uint64_t kStepBytes = uint64_t{4} << 20U;
// The fragments of 32 concurrent writers alternate in the log, so this much of their blobs is one range of
// it.
constexpr uint64_t kJoinStepBytes = uint64_t{32} << 20U;
constexpr size_t kJoinStepFragmentCount = 8192;

struct CopiedFragments {
  std::vector<Fragment> fragments;  // Of size 0 for a damaged one.
  uint64_t batch_size = 0;
};

// Durably writes the intact `moves` as one batch at the end of `target`.
template <typename Move>
Result<CopiedFragments> CopyFragments(SegmentReader& reader, const std::vector<Move>& moves,
                                      SegmentFile& file, SegmentExtent target, uint64_t store_id) {
  CopiedFragments copied;
  Batch batch({.position = 0, .segment = target.number, .offset = target.size});
  for (const Move& move : moves) {
    Result<BlobBytes> bytes = move.parts.empty() ? reader.ReadFragment({move.fragments.front(), move.key})
                                                 : BlobBytes::Join(move.parts);
    if (!bytes && !IsDamage(bytes.error())) return tl::unexpected(bytes.error());
    const BlobChange change{bytes ? batch.AddFragment(move.key, std::move(*bytes)) : Fragment()};
    absl::InlinedVector<char, 64> value;
    if (bytes) batch.AddRecord(MakeBlobRecord(move.key, change, value));
    copied.fragments.push_back(change.fragment);
  }
  AlignedBuffer buffer;
  copied.batch_size = batch.GetHeader().GetBatchSize();
  RETURN_IF_ERROR(file.Write(target.size, batch.Encode(store_id, buffer).bytes));
  RETURN_IF_ERROR(file.Sync());
  return copied;
}

}  // namespace

Evacuator::Evacuator(StoreCore& core, SpaceMonitor& space, DamageHandler& damage_handler)
    : core_(core), space_(space), damage_handler_(damage_handler) {
  for (const auto& [number, usage] : core_.state.segments.GetSegments()) {
    if (!IsLogSegment(number)) cold_segment_.number = number;
  }
}

Task<Result<>> Evacuator::Evacuate(SegmentNumber number) {
  CountBranch("store evacuates a segment");
  CloseColdSegment(number);
  Victim victim{std::make_shared<SegmentReader>(core_.volume, core_.superblock, number)};
  const auto& segments = core_.state.segments.GetSegments();
  Result<> result = co_await EvacuateByRecords(victim);
  if (result && segments.at(number).live_bytes != 0) result = co_await EvacuateByBlobTable(victim);
  if (!result) cold_file_.reset();
  if (!result || segments.at(number).live_bytes == 0) co_return result;
  co_return MakeError(EUCLEAN, "the usage of segment {} contradicts the blob table", number);
}

Task<Result<>> Evacuator::EvacuateByRecords(Victim& victim) {
  TaskScope pause;
  pause.Spawn(space_.PauseLogWhenRunningOut());
  const std::shared_ptr<SegmentReader>& reader = victim.reader;
  const auto& segments = core_.state.segments.GetSegments();
  const uint64_t end = segments.at(reader->GetNumber()).size;
  for (uint64_t offset = 0; offset < end && segments.at(reader->GetNumber()).live_bytes != 0;) {
    co_await core_.bulk_io.LoadBatches(WorkQueue::kBackground, reader, offset,
                                       std::min(end, offset + reader->GetWindowBytes()));
    auto list = [reader, offset, end] { return reader->ListFragments(offset, end); };
    Result<SegmentReader::FragmentPage> page =
        co_await core_.volume.RunJob(WorkQueue::kBackground, std::move(list));
    if (!page) break;  // EvacuateByBlobTable does without the records, and meets any other error again.
    CO_RETURN_IF_ERROR(co_await MoveLiveFragments(victim, std::move(page->fragments)));
    offset = page->next_offset;
  }
  co_return co_await MoveFragmentedBlobs(victim);
}

Task<Result<>> Evacuator::EvacuateByBlobTable(Victim& victim) {
  CountBranch("store evacuates a damaged segment");
  for (KeyRange range;;) {
    const std::vector<Row> rows = co_await core_.tables.Scan(kBlobTable, range, kStepBlobCount);
    if (rows.empty()) co_return co_await MoveFragmentedBlobs(victim);
    range.begin = GetSuccessorKey(rows.back().key);
    std::vector<StoredFragment> fragments;
    for (const Row& row : rows) {
      for (const Fragment& fragment : BlobLayout(row.value).ListFragments()) {
        if (fragment.location.segment != victim.reader->GetNumber()) continue;
        fragments.push_back({fragment, row.key});
        break;
      }
    }
    CO_RETURN_IF_ERROR(co_await MoveLiveFragments(victim, std::move(fragments)));
    co_await core_.scheduler.Yield();
  }
}

Task<Result<>> Evacuator::MoveLiveFragments(Victim& victim, std::vector<StoredFragment> candidates) {
  std::erase_if(candidates,
                [&](const StoredFragment& each) { return victim.fragmented_key_set.contains(each.key); });
  std::vector<RowPins> pins;
  std::vector<Move> moves;
  for (size_t begin = 0; begin < candidates.size(); begin += kStepBlobCount) {
    const auto step =
        std::span(candidates).subspan(begin, std::min(kStepBlobCount, candidates.size() - begin));
    std::vector<RowKey> rows;
    for (const StoredFragment& fragment : step) rows.push_back({Table::kBlobs, fragment.key});
    pins.push_back(co_await core_.tables.PinRows(std::move(rows)));
    for (StoredFragment& fragment : step) {
      const BlobLayout layout = core_.FindBlob(fragment.key);
      if (!layout.Contains(fragment)) continue;
      if (layout.GetFragmentCount() == 1) {
        moves.push_back({std::move(fragment.key), {fragment}});
      } else if (victim.fragmented_key_set.insert(fragment.key).second) {
        victim.fragmented_keys.push_back(std::move(fragment.key));
      }
    }
    co_await core_.scheduler.YieldIfStepOver();
  }
  std::ranges::sort(moves, {}, [](const Move& move) { return move.fragments.front().location.offset; });
  co_return co_await WriteMoves(victim.reader, std::move(moves));
}

Task<Result<>> Evacuator::MoveFragmentedBlobs(Victim& victim) {
  const std::vector<std::string> keys = std::exchange(victim.fragmented_keys, {});
  victim.fragmented_key_set.clear();
  const uint64_t byte_limit = std::min(kJoinStepBytes, core_.superblock.segment_bytes / 2);
  for (size_t begin = 0; begin < keys.size(); begin += kStepBlobCount) {
    const auto step = std::span(keys).subspan(begin, std::min(kStepBlobCount, keys.size() - begin));
    std::vector<RowKey> rows;
    for (const std::string& key : step) rows.push_back({Table::kBlobs, key});
    const RowPins pins = co_await core_.tables.PinRows(std::move(rows));
    // A blob is planned again until it has left, because a restoration can replace one of its fragments.
    for (size_t first_index = 0; first_index < step.size();) {
      std::vector<Move> moves;
      uint64_t byte_count = 0;
      size_t fragment_count = 0;
      for (size_t index = first_index;
           index < step.size() && byte_count < byte_limit && fragment_count < kJoinStepFragmentCount;
           ++index) {
        const size_t move_count = moves.size();
        byte_count += PlanMoves(step[index], victim.reader->GetNumber(), moves);
        for (const Move& move : std::span(moves).subspan(move_count)) fragment_count += move.fragments.size();
        if (moves.empty()) first_index = index + 1;
      }
      CO_RETURN_IF_ERROR(co_await ReadParts(moves));
      CO_RETURN_IF_ERROR(co_await WriteMoves(victim.reader, std::move(moves)));
    }
  }
  co_return {};
}

uint64_t Evacuator::PlanMoves(const std::string& key, SegmentNumber number, std::vector<Move>& moves) {
  const BlobLayout layout = core_.FindBlob(key);
  if (!layout.UsesSegment(number)) return 0;
  // The fragments in other segments take further space until those are evacuated too.
  const bool moves_whole_blob = !space_.IsTight();
  uint64_t byte_count = 0;
  bool continues_move = false;
  for (const Fragment& fragment : layout.ListFragments()) {
    const bool is_moved = !fragment.IsGap() && (moves_whole_blob || fragment.location.segment == number);
    if (!std::exchange(continues_move, is_moved) && is_moved) moves.push_back({key});
    if (!is_moved) continue;
    moves.back().fragments.push_back(fragment);
    byte_count += fragment.location.size;
  }
  return byte_count;
}

Task<Result<>> Evacuator::ReadParts(std::vector<Move>& moves) {
  std::vector<StoredFragment> fragments;
  for (const Move& move : moves) {
    for (const Fragment& fragment : move.fragments) fragments.push_back({fragment, move.key});
  }
  std::vector<Result<BlobBytes>> parts = co_await core_.fragments.ReadFragments(std::move(fragments));
  auto part = parts.begin();
  for (Move& move : moves) {
    for (const Fragment& fragment : move.fragments) {
      Result<BlobBytes>& bytes = *part++;
      if (bytes) {
        move.parts.push_back(std::move(*bytes));
      } else if (IsDamage(bytes.error())) {
        StoredFragment damaged{fragment, move.key};
        CO_RETURN_IF_ERROR(co_await HandleDamage(std::move(damaged)));
      } else {
        co_return tl::unexpected(bytes.error());
      }
    }
  }
  std::erase_if(moves, [](const Move& move) { return move.parts.size() != move.fragments.size(); });
  co_return {};
}

Task<Result<>> Evacuator::WriteMoves(std::shared_ptr<SegmentReader> reader, std::vector<Move> moves) {
  for (auto next = moves.begin(); next != moves.end();) {
    if (!cold_file_) CO_RETURN_IF_ERROR(co_await OpenColdSegment());
    const auto step = std::make_shared<std::vector<Move>>();
    for (uint64_t bytes = 0; next != moves.end() && bytes < kStepBytes && step->size() < kStepBlobCount;
         ++next)
      bytes += step->emplace_back(std::move(*next)).GetSize();
    auto copy = [reader, step, file = cold_file_, target = cold_segment_,
                 store_id = core_.superblock.store_id] {
      return CopyFragments(*reader, *step, *file, target, store_id);
    };
    CO_ASSIGN_OR_RETURN(
        const CopiedFragments copied,
        co_await core_.bulk_io.RunTransfer(WorkQueue::kBackground, kStepBytes, std::move(copy)));
    cold_segment_.size += copied.batch_size;
    core_.Mutate({.type = RecordType::kExtendSegment, .value = AsBytes(cold_segment_)});
    for (size_t index = 0; index < step->size(); ++index) {
      const Move& move = (*step)[index];
      const Fragment& fragment = copied.fragments[index];
      if (fragment.location.size == 0) {
        StoredFragment damaged{move.fragments.front(), move.key};
        CO_RETURN_IF_ERROR(co_await HandleDamage(std::move(damaged)));
        continue;
      }
      // The blob may have grown, or been erased or written again.
      BlobLayout layout = core_.FindBlob(move.key);
      if (layout.ListFragments(fragment.blob_offset, fragment.GetBlobEnd()) != move.fragments) continue;
      if (move.fragments.size() > 1) CountBranch("store joins the fragments of a blob");
      core_.ChangeBlob(move.key, {fragment, std::move(layout)});
    }
    if (cold_segment_.size >= core_.superblock.segment_bytes) cold_file_.reset();
  }
  co_return {};
}

Task<Result<>> Evacuator::HandleDamage(StoredFragment fragment) {
  const Result<BlobBytes> restored = co_await damage_handler_.RestoreOrDiscardFragment(fragment);
  if (!core_.FindBlob(fragment.key).Contains(fragment)) co_return {};
  co_return restored ? MakeError(ENOSPC) : tl::unexpected(restored.error());
}

Task<Result<>> Evacuator::OpenColdSegment() {
  cold_segment_ = {.number = cold_segment_.number + kSegmentNumberStep};
  auto open = [&volume = core_.volume, number = cold_segment_.number] {
    return volume.OpenSegment(number, 0);
  };
  CO_ASSIGN_OR_RETURN(cold_file_, co_await core_.volume.RunJob(WorkQueue::kBackground, std::move(open)));
  co_return {};
}

void Evacuator::CloseColdSegment(SegmentNumber number) {
  if (number == cold_segment_.number) cold_file_.reset();
}

}  // namespace mendfs
