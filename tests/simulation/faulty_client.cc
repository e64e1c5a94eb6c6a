#include "simulation/faulty_client.h"

#include <algorithm>

#include "base/codec.h"
#include "support/invalid_records.h"

namespace mendfs {

Task<> SendInvalidValues(Session& session, Random& random, const History& history, Result<>& verdict) {
  constexpr int kValueCount = 6;
  for (int count = 0; count < kValueCount; ++count) {
    co_await session.scheduler.Sleep(random.DrawDuration(1ms, 100ms));
    if (history.empty()) continue;
    const RecordedOperation& latest = history.back();
    const Location location = latest.location.name.empty() ? Location{kRootId, "name"} : latest.location;
    const std::vector<InvalidRecord> records =
        MakeInvalidRecords(location.directory_id, location.name, latest.file_id);
    const auto& [violation, key, value] = random.DrawElement(records);
    if (std::ranges::count(co_await SendAccept(session, key, Encode(value)), Status::kOk) > 0) {
      verdict =
          MakeError(EUCLEAN, "a server accepted an invalid value for {}: {}", FormatKey(key), violation);
    }
  }
}

}  // namespace mendfs
