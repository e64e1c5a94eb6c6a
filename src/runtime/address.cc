#include "runtime/address.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

namespace mendfs {

Result<Address> ParseAddress(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) {
    return MakeError(EINVAL, "address {:?} has no port; expected HOST:PORT", text);
  }
  std::string_view host = text.substr(0, colon_index);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  const auto is_host_character = [has_brackets](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view(has_brackets ? ".-_:%" : ".-_").find(character) != std::string_view::npos;
  };
  if (host.empty() || !std::ranges::all_of(host, is_host_character)) {
    return MakeError(EINVAL, "address {:?} has an invalid host; expected HOST:PORT or [IPV6]:PORT", text);
  }
  Address address{.host = std::string(host)};
  const auto [end, error] = std::from_chars(text.begin() + colon_index + 1, text.end(), address.port);
  if (error != std::errc() || end != text.end()) {
    return MakeError(EINVAL, "address {:?} has an invalid port; expected a number up to 65535", text);
  }
  return address;
}

}  // namespace mendfs
