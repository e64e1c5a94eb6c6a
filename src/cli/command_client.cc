#include "cli/command_client.h"

namespace mendfs {

Result<std::unique_ptr<CommandClient>> CommandClient::Connect(const std::filesystem::path& config_path,
                                                              Role role) {
  ASSIGN_OR_RETURN(Config config, LoadConfig(config_path));
  ASSIGN_OR_RETURN(NetworkOptions options, config.MakeNetworkOptions(role));
  return std::make_unique<CommandClient>(std::move(config), std::move(options));
}

Task<> StopAfter(EventLoop& loop, Duration timeout) {
  co_await loop.Sleep(timeout);
  loop.Stop();
}

}  // namespace mendfs
