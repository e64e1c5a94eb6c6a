// Feeds arbitrary bytes to the parsers of frames, addresses and the configuration, and to name escaping.
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <string>

#include "config/config.h"
#include "protocol/keys.h"
#include "rpc/envelope.h"
#include "runtime/address.h"
#include "runtime/framing.h"

namespace mendfs {
namespace {

// The first byte selects the size of each read.
void CheckFrames(std::string_view input) {
  const size_t read_bytes = 1 + static_cast<uint8_t>(input.front());
  FrameParser parser;
  for (size_t offset = 1; offset < input.size(); offset += read_bytes) {
    for (std::string_view part = input.substr(offset, read_bytes); !part.empty();) {
      if (!parser.Parse(part)) return;
      if (const std::optional<Buffer> message = parser.TakeMessage()) std::ignore = DecodeRequest(*message);
    }
  }
}

void CheckConfigText(std::string_view input) {
  static const int kDescriptor = memfd_create("cluster.toml", 0);
  MENDFS_CHECK(ftruncate(kDescriptor, 0) == 0);
  MENDFS_CHECK(pwrite(kDescriptor, input.data(), input.size(), 0) == std::ssize(input));
  const Result<Config> config = LoadConfig(fmt::format("/proc/self/fd/{}", kDescriptor));
  if (config)
    MENDFS_CHECK(config->servers.size() == kReplicaCount * config->cluster_map.set_addresses.size());
}

// The output has no C0 control, no DEL and no UTF-8 encoded C1 control.
void CheckEscaping(std::string_view name) {
  const std::string text = FormatKey(MakeEntryKey(kRootId, name));
  uint8_t previous = 0;
  for (const uint8_t byte : text) {
    MENDFS_CHECK(byte >= 0x20 && byte != 0x7f && (previous != 0xc2 || byte >= 0xa0));
    previous = byte;
  }
}

}  // namespace
}  // namespace mendfs

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer fixes the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  mendfs::CheckFrames(input);
  mendfs::CheckConfigText(input);
  mendfs::CheckEscaping(input.substr(0, mendfs::kMaxNameBytes));
  std::ignore = mendfs::ParseAddress(input);
  return 0;
}
