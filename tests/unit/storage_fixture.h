// Runs one store on a simulated disk.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage_model.h"
#include "support/simulated_disk.h"
#include "support/simulation.h"

namespace mendfs {

struct SimulatedStore {
  explicit SimulatedStore(uint64_t seed = 1, const SimulatedDiskOptions& disk_options = {})
      : seed(seed), simulation(seed), disk(seed, disk_options) {
    disk.Attach(host);
  }

  template <typename T>
  T Run(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      MENDFS_CHECK(simulation.Run(std::move(task), 1h));
    } else {
      std::optional<T> output;
      const auto store_output = [&]() -> Task<> { output.emplace(co_await task); };
      Run(store_output());
      return std::move(*output);
    }
  }

  void Sleep(Duration duration) {
    const auto sleep = [&]() -> Task<> { co_await host.Sleep(duration); };
    Run(sleep());
  }

  Task<Result<std::unique_ptr<Store>>> StartOpening() {
    store.reset();
    failure.reset();
    return OpenStore(
        host, disk, options,
        {.handle_lost_blob = [this](std::string_view key, uint32_t) { lost_blobs.emplace_back(key); },
         .handle_failure = [this](const Error& error) { failure = error; }});
  }

  // Crashes the store, if it is open, and opens it. Returns the error code, or 0.
  int Reopen() {
    Result<std::unique_ptr<Store>> result = Run(StartOpening());
    if (!result) return result.error().code;
    store = std::move(*result);
    return 0;
  }

  // The watermark loses every update since its last sync.
  void CutPower() {
    store.reset();
    disk.CutPowerBeforeWriteback();
  }

  void Sync() { Run(store->WaitUntilDurable(store->GetPosition())); }

  void PutDurableBlob(const std::string& key, const std::string& bytes) {
    store->PutBlob(key, Buffer::Copy(bytes));
    Sync();
  }

  // Stores the range of `content` from `offset` on.
  void AppendRange(const std::string& key, std::string_view content, uint32_t offset, uint32_t size) const {
    store->AppendBlob(key,
                      BlobBytes::ComputeChecksums(key, Buffer::Copy(content.substr(offset, size)), offset));
  }

  // Returns the first segment that holds `pattern`, and the offset in it. REQUIRES: there is one.
  std::pair<SimulatedDisk::Segment*, size_t> FindPattern(std::string_view pattern) {
    for (auto& [number, segment] : disk.GetImage().segments) {
      if (const size_t offset = segment.bytes.find(pattern); offset != std::string::npos)
        return {&segment, offset};
    }
    AbortOnInvariant("a segment holds the pattern");
  }

  // Flips a bit in the stored copy of `pattern`, and that bit of the next sector, so that no parity sector
  // restores it.
  void CorruptPattern(std::string_view pattern) {
    const auto [segment, offset] = FindPattern(pattern);
    segment->bytes[offset] ^= 1;
    segment->bytes[offset + kSectorBytes] ^= 1;
  }

  void ApplyDurableSteps(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      model.ApplyStep(seed, store.get());
      Sync();
    }
  }

  StoreModel ReadContent() { return Run(ReadStoreContent(*store)); }

  uint64_t seed;
  Simulation simulation;
  SimulatedHost& host = simulation.AddHost("server");
  SimulatedDisk disk;
  StoreOptions options = MakeSimulatedStoreOptions();
  StoreModel model;
  std::vector<std::string> lost_blobs;
  std::optional<Error> failure;
  std::unique_ptr<Store> store;
};

}  // namespace mendfs
