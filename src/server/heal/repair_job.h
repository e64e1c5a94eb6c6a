// Moves the work for each record off the event loop.
#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "server/storage/store.h"

namespace mendfs {

// Returns job(). The job may outlive a cancelled caller, so it must own what it uses.
template <typename Job>
Task<std::invoke_result_t<Job>> ComputeOnRepairThread(Store& store, Job job) {
  auto output = std::make_shared<std::optional<std::invoke_result_t<Job>>>();
  co_await store.RunRepairJob(
      [output, job = std::move(job)](IndexReader) mutable { output->emplace(job()); });
  co_return std::move(**output);
}

}  // namespace mendfs
