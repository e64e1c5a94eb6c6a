#include "tools/cli/command_client.h"

#include "runtime/clock_pause.h"

namespace mendfs {

Result<std::unique_ptr<CommandClient>> CommandClient::Connect(const std::filesystem::path& config_path,
                                                              Role role) {
  ASSIGN_OR_RETURN(Config config, LoadConfig(config_path));
  ASSIGN_OR_RETURN(NetworkOptions options, config.MakeNetworkOptions(role));
  return std::make_unique<CommandClient>(std::move(config), std::move(options));
}

CommandClient::CommandClient(Config config, NetworkOptions options)
    : config(std::move(config)),
      network(loop, std::move(options)),
      session(loop, network, this->config.cluster_map) {
  if (CanClockPauseAlone(this->config.cluster_map)) session.reader.DisableLeases();
}

Result<HealSummary> CommandClient::FetchSummary() {
  ASSIGN_OR_RETURN(HealSummary summary, loop.RunUntilComplete(FetchHealSummary(session)));
  RETURN_IF_ERROR(ExtendConfig());
  return summary;
}

std::optional<Result<>> CommandClient::RunWithTimeout(Task<Result<>> task,
                                                      std::optional<uint32_t> timeout_seconds) {
  const auto stop_after = [this](Duration timeout) -> Task<> {
    co_await loop.Sleep(timeout);
    loop.Stop();
  };
  TaskScope timer;
  if (timeout_seconds) timer.Spawn(stop_after(std::chrono::seconds(*timeout_seconds)));
  return loop.RunUntilStopped(std::move(task));
}

}  // namespace mendfs
