// The comparison and the default of failure domains.
#pragma once

#include <string>
#include <string_view>

#include "config/config.h"

namespace mendfs {

// Spellings of one host that need no resolver give the same string.
std::string NormalizeHost(const std::string& host);
// Also ignores outer white space. A domain may be the name of a host.
std::string NormalizeFailureDomain(std::string_view domain);

// Returns the one domain of the other servers on the host of `server_index`. Empty if they have none or
// several.
std::string FindDomainOfHost(const Config& config, size_t server_index);
// The server's own domain, or else that of its host, or else the host's name. Empty if `config` sets no
// domain.
std::string GetFailureDomain(const Config& config, size_t server_index);

// Fails if another server in the same entry of `sets` has the failure_domain of `server_index`. With
// `applies_defaults` it compares the results of GetFailureDomain, which needs all servers in `config`.
Result<> CheckInitialDomain(const Config& config, size_t server_index, bool applies_defaults = false);

}  // namespace mendfs
