// mendfs top.
#include <fmt/ranges.h>
#include <unistd.h>

#include <cmath>

#include "tools/admin/client_load_report.h"
#include "tools/cli/command.h"
#include "tools/cli/command_client.h"
#include "tools/cli/terminal.h"

namespace mendfs {
namespace {

constexpr size_t kMaxPrintedProcessCount = 3;

struct TopArguments {
  std::filesystem::path config_path;
  bool prints_json = false;
  size_t host_count = 20;
  uint32_t interval_seconds = 2;
  std::string order_name = "requests";

  LoadOrder GetOrder() const {
    if (order_name == "bytes") return LoadOrder::kBytes;
    return order_name == "writes" ? LoadOrder::kWrites : LoadOrder::kRequests;
  }
};

std::string FormatProcessIds(const std::set<uint32_t>& process_ids) {
  if (process_ids.empty()) return "-";
  const auto end = std::next(process_ids.begin(), std::min<int>(process_ids.size(), kMaxPrintedProcessCount));
  return fmt::format("{}{}", fmt::join(process_ids.begin(), end, ","),
                     end == process_ids.end() ? "" : ",...");
}

void PrintClientLoad(const ClientLoad& load) {
  constexpr std::string_view kRow = "{:<24} {:>10} {:>5} {:>9} {:>9} {:>10}  {:<8} {:<15} {}\n";
  const TrafficRates& total = load.total_rates;
  fmt::print("Active hosts: {}. Per second: {:.0f} requests, {:.0f} writes, {} sent, {} received.\n",
             load.active_host_count, total.requests, total.writes,
             FormatBytes(std::llround(total.sent_bytes)), FormatBytes(std::llround(total.received_bytes)));
  if (load.sampled_server_count < load.server_count) {
    fmt::print("The rates cover only {} of {} servers; see `mendfs status`.\n", load.sampled_server_count,
               load.server_count);
  }
  fmt::print("\n");
  fmt::print(kRow, "HOST", "REQUESTS/S", "SHARE", "WRITES/S", "SENT/S", "RECEIVED/S", "VERSION", "ADDRESS",
             "PID");
  for (const HostLoad& host : load.hosts) {
    const TrafficRates& rates = host.rates;
    fmt::print(kRow, EscapeName(host.host_name), std::llround(rates.requests),
               fmt::format("{:.0f}%", rates.requests > 0 ? 100 * rates.requests / total.requests : 0),
               std::llround(rates.writes), FormatBytes(std::llround(rates.sent_bytes)),
               FormatBytes(std::llround(rates.received_bytes)),
               EscapeName(fmt::to_string(fmt::join(host.releases, ","))), EscapeName(host.address),
               FormatProcessIds(host.process_ids));
  }
}

Task<Result<>> ShowClientLoad(Session& session, const TopArguments& arguments) {
  const bool repeats = !arguments.prints_json && isatty(STDOUT_FILENO) != 0;
  ClientLoadSampler sampler(session);
  CO_RETURN_IF_ERROR(co_await sampler.SampleLoad(arguments.host_count, arguments.GetOrder()));
  while (true) {
    co_await session.scheduler.Sleep(std::chrono::seconds(arguments.interval_seconds));
    CO_ASSIGN_OR_RETURN(const ClientLoad load,
                        co_await sampler.SampleLoad(arguments.host_count, arguments.GetOrder()));
    if (repeats) fmt::print("\x1b[H\x1b[2J");  // Clears the screen.
    if (arguments.prints_json) {
      fmt::print("{}\n", SerializeReport(MakeClientLoadReport(load)));
    } else {
      PrintClientLoad(load);
    }
    if (!repeats) co_return {};
  }
}

Result<> RunTop(const TopArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path, Role::kClient));
  return client->loop.RunUntilComplete(ShowClientLoad(client->session, arguments));
}

void AddTopCommand(CLI::App& app) {
  const auto arguments = std::make_shared<TopArguments>();
  CLI::App& top = *app.add_subcommand("top", "Show the client hosts that cause the most load");
  top.footer("On a terminal it repeats until Ctrl-C. Otherwise, or with --json, it prints one sample.");
  AddConfigOption(top, arguments->config_path);
  AddJsonFlag(top, arguments->prints_json);
  top.add_option("--count", arguments->host_count, "How many hosts to list")
      ->capture_default_str()
      ->check(CLI::Range(size_t{1}, kMaxDescribedHostCount));
  top.add_option("--interval", arguments->interval_seconds, "Seconds that a sample covers")
      ->capture_default_str()
      ->check(CLI::Range(1, 3600));
  top.add_option("--sort", arguments->order_name, "The rate that orders the hosts")
      ->capture_default_str()
      ->check(CLI::IsMember({"requests", "writes", "bytes"}));
  SetAction(top, [arguments] { return RunTop(*arguments); });
}

const CommandRegistration kTopRegistration(AddTopCommand);

}  // namespace
}  // namespace mendfs
