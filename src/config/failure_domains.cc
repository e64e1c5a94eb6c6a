#include "config/failure_domains.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <boost/asio/ip/address.hpp>

#include "runtime/address.h"

namespace mendfs {

std::string NormalizeHost(const std::string& host) {
  namespace ip = boost::asio::ip;
  boost::system::error_code error;
  const ip::address_v6 address = ip::make_address_v6(host, error);
  if (error) return absl::AsciiStrToLower(absl::StripSuffix(host, "."));
  return address.is_v4_mapped() ? ip::make_address_v4(ip::v4_mapped, address).to_string()
                                : address.to_string();
}

std::string NormalizeFailureDomain(std::string_view domain) {
  return NormalizeHost(std::string(absl::StripAsciiWhitespace(std::string(domain))));
}

std::string FindDomainOfHost(const Config& config, size_t server_index) {
  const auto get_host = [&](size_t index) {
    return NormalizeHost(ParseAddress(config.GetServerAddress(index)).value_or(Address{}).host);
  };
  const std::string host = get_host(server_index);
  std::string found;
  for (size_t index = 0; index < config.servers.size(); ++index) {
    const std::string& domain = config.servers[index].failure_domain;
    if (index == server_index || domain.empty() || config.cluster_map.IsServerRemoved(index) ||
        get_host(index) != host)
      continue;
    if (!found.empty() && NormalizeFailureDomain(found) != NormalizeFailureDomain(domain)) return {};
    found = domain;
  }
  return found;
}

std::string GetFailureDomain(const Config& config, size_t server_index) {
  const std::string& domain = config.servers[server_index].failure_domain;
  if (!domain.empty()) return domain;
  std::string host_domain = FindDomainOfHost(config, server_index);
  const auto has_domain = [](const auto& server) { return !server.failure_domain.empty(); };
  if (!host_domain.empty() || std::ranges::none_of(config.servers, has_domain)) return host_domain;
  return ParseAddress(config.GetServerAddress(server_index)).value_or(Address{}).host;
}

Result<> CheckInitialDomain(const Config& config, size_t server_index, bool applies_defaults) {
  const auto get_domain = [&](size_t index) {
    return applies_defaults ? GetFailureDomain(config, index) : config.servers[index].failure_domain;
  };
  const std::string domain = get_domain(server_index);
  const std::optional<size_t> member_index = config.cluster_map.FindInitialMemberIndex(server_index);
  if (domain.empty() || !member_index) return {};
  for (const size_t peer_index : GetPeerServerIndexes(*member_index)) {
    const size_t index = config.cluster_map.GetInitialServerIndex(peer_index);
    if (index < config.servers.size() &&
        NormalizeFailureDomain(get_domain(index)) == NormalizeFailureDomain(domain))
      return MakeError(EINVAL, "two servers of one set are in failure_domain {:?}", domain);
  }
  return {};
}

}  // namespace mendfs
