// A reference model of a store's content, and a reproducible random workload for both.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <string>

#include "server/storage/log_format.h"
#include "server/storage/store.h"
#include "support/random.h"

namespace mendfs {

using RowMap = std::map<std::string, std::string>;

inline std::string MakeBytes(uint64_t seed, size_t size) {
  std::string bytes(size, '\0');
  for (size_t index = 0; index < size; ++index) {
    bytes[index] = static_cast<char>(((seed + index) * 0x9e3779b97f4a7c15U) >> 56U);
  }
  return bytes;
}

struct StoreModel {
  static constexpr size_t kKeyCount = 150;

  bool operator==(const StoreModel&) const = default;

  // Counter 0 counts the steps.
  int64_t GetStepCount() const { return counters[0]; }

  // Keys share prefixes of several lengths, among them that of the index's prefix filter.
  static std::string DrawKey(Random& random) {
    const uint64_t number = random.DrawBelow(kKeyCount);
    return std::string(number % 3 * 6, number % 2 == 0 ? '\xff' : '\0') + std::to_string(number);
  }

  // Makes a few mutations, which depend only on `seed` and the model, here and in `store` unless it is null.
  void ApplyStep(uint64_t seed, Store* store) {
    Random random(seed * 1'000'003 + GetStepCount());
    for (uint64_t count = random.DrawBetween(1, 8); count > 0; --count) {
      // Phases of growth and of erasure make the tables both large and empty.
      const bool erases = random.DrawChance(GetStepCount() / 400 % 2 == 0 ? 0.3 : 0.97);
      if (random.DrawChance(0.25)) {
        ChangeBlob(random, erases, store);
      } else {
        ChangeRow(random, erases, store);
      }
    }
    AddToCounter(random.DrawBetween(1, kCounterIdLimit - 1), static_cast<int64_t>(random.DrawBelow(99)) - 50,
                 store);
    AddToCounter(0, 1, store);
  }

  void ChangeRow(Random& random, bool erases, Store* store) {
    const Table table =
        random.DrawOneOf({Table::kRecords, Table::kRecords, Table::kShards, Table::kTombstones});
    RowMap& rows = tables[static_cast<size_t>(table)];
    const std::string key = DrawKey(random);
    if (erases) {
      if (rows.erase(key) != 0 && store != nullptr) store->Erase(table, key);
      return;
    }
    const uint64_t value_seed = random.Draw();
    if (rows.contains(key) && value_seed % 4 == 0) {
      const std::string bytes = MakeBytes(value_seed, value_seed / 4 % 40);
      rows[key] += bytes;
      if (store != nullptr) store->Append(table, key, bytes);
      return;
    }
    const auto [row, is_new] = rows.insert_or_assign(key, MakeBytes(value_seed, random.DrawBelow(300)));
    if (store != nullptr) (store->*(is_new ? &Store::Insert : &Store::Replace))(table, key, row->second);
  }

  void ChangeBlob(Random& random, bool erases, Store* store) {
    const std::string key = DrawKey(random);
    if (erases) {
      blobs.erase(key);
      if (store != nullptr) store->EraseBlob(key);
      return;
    }
    const uint64_t number = std::stoull(key.substr(key.find_first_of("0123456789")));
    // A key always names a prefix of the same bytes. Some writes repeat a part of it, or are shorter.
    std::string& stored = blobs[key];
    const size_t write_size = number % 10 == 0 ? 16384 + number * 140 : 1 + number * 13;
    size_t offset =
        number % 4 < 2 && stored.size() < 8 * write_size && random.DrawChance(0.85) ? stored.size() : 0;
    if (random.DrawChance(0.2)) offset = random.DrawBelow(offset + 1);
    const std::string content = MakeBytes(number, offset + write_size);
    if (content.size() > stored.size()) stored = content;
    if (store == nullptr) return;
    const BlobBytes bytes = BlobBytes::ComputeChecksums(key, Buffer::Copy(content.substr(offset)), offset);
    store->CanAppendBlob(key, bytes) ? store->AppendBlob(key, bytes)
                                     : store->PutBlob(key, Buffer::Copy(content));
  }

  void AddToCounter(size_t index, int64_t delta, Store* store) {
    counters.at(index) += delta;
    if (store != nullptr) store->AddToCounter(index, delta);
  }

  std::array<RowMap, kTableIdLimit> tables;
  std::array<int64_t, kCounterIdLimit> counters{};
  RowMap blobs;
};

// Reads everything but the damaged blobs, and checks that the store's counts and lookups agree with it.
inline Task<StoreModel> ReadStoreContent(Store& store) {
  StoreModel content;
  for (size_t index = 0; index < kTableIdLimit; ++index) {
    if (!IsPublicTable(static_cast<TableId>(index))) continue;
    const auto table = static_cast<Table>(index);
    for (const Row& row : co_await store.Scan(table, {}, SIZE_MAX))
      content.tables[index][row.key] = row.value;
    EXPECT_EQ(store.GetRowCount(table), content.tables[index].size());
    for (const auto& [key, value] : content.tables[index]) EXPECT_EQ(store.Get(table, key), value);
  }
  for (size_t index = 0; index < kCounterIdLimit; ++index) content.counters[index] = store.GetCounter(index);
  uint64_t blob_bytes = 0;
  for (const std::string& key : co_await store.ListBlobs({}, SIZE_MAX)) {
    const Result<BlobBytes> bytes = co_await store.ReadBlob(key, 0, UINT32_MAX);
    EXPECT_TRUE(!bytes || (bytes->StartsAt(key, 0) && bytes->HasValidChecksums()));
    if (bytes) blob_bytes += (content.blobs[key] = bytes->GetView()).size();
  }
  EXPECT_EQ(store.GetStatistics().blob_count, content.blobs.size());
  EXPECT_EQ(store.GetStatistics().blob_bytes, blob_bytes);
  co_return content;
}

}  // namespace mendfs
