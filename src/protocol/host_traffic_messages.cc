#include "protocol/host_traffic_messages.h"

#include <array>
#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

namespace mendfs {
namespace {

constexpr std::array kPackedHostFields = {&HostTraffic::host_id, &HostTraffic::request_count,
                                          &HostTraffic::write_count, &HostTraffic::request_bytes,
                                          &HostTraffic::reply_bytes};

}  // namespace

void AppendPackedHostTraffic(const HostTraffic& traffic, std::string& output) {
  for (const auto field : kPackedHostFields) protozero::add_varint_to_buffer(&output, traffic.*field);
}

Result<std::vector<HostTraffic>> UnpackHostTraffic(std::string_view packed_hosts) {
  std::vector<HostTraffic> hosts;
  const char* position = packed_hosts.data();
  const char* const end = position + packed_hosts.size();
  try {
    while (position != end) {
      HostTraffic& traffic = hosts.emplace_back();
      for (const auto field : kPackedHostFields) traffic.*field = protozero::decode_varint(&position, end);
    }
  } catch (const protozero::exception& error) {
    return MakeError(EBADMSG, "malformed host traffic: {}", error.what());
  }
  return hosts;
}

}  // namespace mendfs
