#include "tools/cli/time_argument.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>

namespace mendfs {

Result<std::optional<WallTime>> ParseRemovalTime(const std::optional<std::string>& text,
                                                 std::string_view option_name) {
  if (!text) return std::nullopt;
  absl::Duration age;
  if (absl::ParseDuration(*text, &age) && age >= absl::ZeroDuration())
    return absl::ToUnixNanos(absl::Now() - age);
  for (const char* format : {"%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d %H:%M", "%Y-%m-%d", absl::RFC3339_full}) {
    absl::Time time;
    if (absl::ParseTime(format, *text, absl::LocalTimeZone(), &time, nullptr)) return absl::ToUnixNanos(time);
  }
  return MakeError(EINVAL,
                   "{} is {:?}, and must be a time such as \"2027-01-31 14:30\", or an age such as 90m or 2h",
                   option_name, *text);
}

}  // namespace mendfs
