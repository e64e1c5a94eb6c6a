#include "simulation/surviving_files.h"

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "server/heal/table_cursor.h"
#include "server/replica/blob_lists.h"
#include "server/replica/slot_gates.h"

namespace mendfs {
namespace {

struct StoredSlot {
  SlotGate gate;
  bool is_undecided = false;
  bool has_records = false;
  bool lacks_blob = false;
  std::set<FileId> file_ids;
  std::set<FileId> unsettled_ids;  // Of those.
};
using StoredSlots = std::map<Slot, StoredSlot>;

// Opens a copy, because opening a store changes it.
Task<StoredSlots> ReadStoredSlots(SimulatedServer& server, const std::set<Slot>& slots) {
  constexpr size_t kRowsPerScan = 256;
  SimulatedDisk disk(1);
  disk.RestoreSnapshot(server.disk.TakeSnapshot(), SimulatedDisk::RestoreMode::kFileCopy);
  disk.Attach(server.host);
  const NodeOptions& options = server.GetOptions();
  StoreOptions store_options = options.store;
  store_options.adopts_copy = true;
  const auto store = (co_await OpenStore(server.host, disk, store_options, {})).value();
  const ReplicaMetadata metadata = LoadMetadata(*store, options.cluster_map, options.server_index).value();
  StoredSlots stored_slots;
  for (const Slot slot : slots) stored_slots[slot].gate = LoadSlotGate(*store, metadata, slot);
  for (TableCursor cursor(*store, Table::kRecords, kRowsPerScan); !cursor.IsAtEnd();) {
    for (const Row& row : co_await cursor.ReadBatch()) {
      if (!slots.contains(GetSlot(row.key)) || GetKind(row.key) == KeyKind::kSlotGate) continue;
      const auto value = DecodeTrusted<Value>(DecodeTrusted<Record>(row.value).value);
      StoredSlot& stored = stored_slots[GetSlot(row.key)];
      stored.has_records |= value.HasContent();
      for (const BlobId& id : ListUnpagedBlobs(value))
        stored.lacks_blob |= !store->HasBlob(MakeBlobKey(row.key, id));
      if (value.IsUnsettled()) stored.unsettled_ids.insert(GetFileId(row.key));
      if (value.FindInode() != nullptr) stored.file_ids.insert(GetFileId(row.key));
    }
  }
  co_return stored_slots;
}

void KeepCommonFiles(std::set<FileId>& file_ids, const std::set<FileId>& other_ids) {
  std::erase_if(file_ids, [&](FileId file_id) { return !other_ids.contains(file_id); });
}

void MergeStoredSlot(StoredSlot& merged, const StoredSlot& other) {
  merged.is_undecided |= merged.gate.state != other.gate.state || merged.gate.move_id != other.gate.move_id;
  merged.gate.erased_move_id = std::max(merged.gate.erased_move_id, other.gate.erased_move_id);
  merged.has_records |= other.has_records;
  KeepCommonFiles(merged.file_ids, other.file_ids);
}

std::set<FileId> SelectSurvivingFiles(std::vector<StoredSlot> copies) {
  if (std::ranges::any_of(copies, &StoredSlot::is_undecided)) return {};
  const StoredSlot& newest =
      *std::ranges::max_element(copies, {}, [](const StoredSlot& copy) { return copy.gate.arrival_move_id; });
  if (!newest.gate.IsForeign()) return newest.file_ids;
  std::erase_if(copies, [](const StoredSlot& copy) {
    return copy.gate.IsForeign() && (!copy.has_records || copy.gate.erased_move_id == copy.gate.move_id);
  });
  if (copies.empty()) return {};
  std::set<FileId> file_ids = copies.front().file_ids;
  for (const StoredSlot& copy : copies) KeepCommonFiles(file_ids, copy.file_ids);
  return file_ids;
}

}  // namespace

Task<bool> HasAllBlobs(SimulatedServer& server, std::set<Slot> slots) {
  const StoredSlots stored_slots = co_await ReadStoredSlots(server, slots);
  co_return std::ranges::none_of(stored_slots, [](const auto& stored) { return stored.second.lacks_blob; });
}

Task<std::set<FileId>> ListSurvivingFiles(const Simulation& simulation,
                                          std::vector<std::vector<SimulatedServer*>> sets,
                                          std::set<Slot> slots, std::set<FileId> open_file_ids) {
  std::map<Slot, std::vector<StoredSlot>> copies;
  for (const std::vector<SimulatedServer*>& members : sets) {
    StoredSlots merged;
    for (SimulatedServer* server : members) {
      for (auto& [slot, stored] : co_await ReadStoredSlots(*server, slots)) {
        for (const FileId file_id : stored.unsettled_ids) {
          if (!open_file_ids.contains(file_id)) stored.file_ids.erase(file_id);
        }
        const SlotGate& gate = stored.gate;
        simulation.Trace(
            "SLOT {} on {}: state {}, move {}, arrival {}, other set {}, sealed {}, needs_release {}, erased "
            "{}, keeps_orphans {}, {} inodes",
            slot, server->host.GetName(), static_cast<int>(gate.state), gate.move_id, gate.arrival_move_id,
            gate.other_set_index, gate.seal_id != 0, gate.needs_release, gate.erased_move_id,
            gate.keeps_orphans, stored.file_ids.size());
        MergeStoredSlot(merged.try_emplace(slot, stored).first->second, stored);
      }
    }
    for (auto& [slot, stored] : merged) copies[slot].push_back(std::move(stored));
  }
  std::set<FileId> file_ids;
  for (auto& [slot, slot_copies] : copies) file_ids.merge(SelectSurvivingFiles(std::move(slot_copies)));
  co_return file_ids;
}

}  // namespace mendfs
