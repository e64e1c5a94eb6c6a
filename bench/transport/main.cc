// Measures TcpNetwork on loopback: one client thread sends requests and one server thread acknowledges them.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <deque>
#include <thread>

#include "runtime/tcp_network.h"

namespace mendfs {
namespace {

struct Options {
  uint16_t port = 19870;
  size_t request_bytes = 200;
  size_t connection_count = 1;
  size_t window = 1;
  double duration_seconds = 2;
  bool encryption = false;
};

// Answers each message with `reply`, so that requests and acknowledgments alternate without end.
struct Endpoint final : ConnectionHandler {
  explicit Endpoint(Buffer reply) : reply(std::move(reply)) {}
  void HandleMessage(Buffer) override {
    ++message_count;
    connection->Send({&reply, 1});
  }
  void HandleClose(const Error& error) override {
    fmt::print(stderr, "{}\n", FormatError(error));
    std::_Exit(1);
  }

  Buffer reply;
  std::unique_ptr<Connection> connection;
  uint64_t message_count = 0;
};

struct Side {
  explicit Side(const Options& options)
      : network(loop, {.cluster_id = "benchmark",
                       .client_key = SecretKey{},
                       .requires_encryption = options.encryption}) {}

  // Runs the loop for a while, and describes the cost of one message on the calling thread.
  std::string MeasureInterval(double seconds) {
    for (Endpoint& endpoint : endpoints) endpoint.message_count = 0;
    rusage before{};
    rusage after{};
    getrusage(RUSAGE_THREAD, &before);
    const auto sleep = [&]() -> Task<> { co_await loop.Sleep(Duration(int64_t(seconds * 1e9))); };
    loop.RunUntilComplete(sleep());
    getrusage(RUSAGE_THREAD, &after);
    double count = 0;
    for (const Endpoint& endpoint : endpoints) count += endpoint.message_count;
    const auto get_microseconds = [](const rusage& usage) {
      return 1e6 * (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) + usage.ru_utime.tv_usec +
             usage.ru_stime.tv_usec;
    };
    return fmt::format("{:.0f} messages/s, {:.2f} us CPU and {:.3f} page faults each, peak RSS {} MiB",
                       count / seconds, (get_microseconds(after) - get_microseconds(before)) / count,
                       (after.ru_minflt - before.ru_minflt) / count, after.ru_maxrss / 1024);
  }

  EventLoop loop;
  TcpNetwork network;
  std::deque<Endpoint> endpoints;
};

// Describes the connection storm and the longest delay that it causes to a timer of the server.
Task<std::string> MeasureSetup(Side& server, size_t connection_count) {
  const TimePoint start_time = server.loop.GetTime();
  Duration max_delay{};
  while (server.endpoints.size() < connection_count) {
    const TimePoint deadline = server.loop.GetTime() + 200us;
    co_await server.loop.SleepUntil(deadline);
    max_delay = std::max(max_delay, server.loop.GetTime() - deadline);
  }
  co_return fmt::format("{} ms, longest timer delay {} us", (server.loop.GetTime() - start_time) / 1ms,
                        max_delay / 1us);
}

Result<> RunBenchmark(const Options& options) {
  const std::string address = fmt::format("127.0.0.1:{}", options.port);
  Side server(options);
  Side client(options);
  const auto accept = [&](std::unique_ptr<Connection> connection) {
    Endpoint& endpoint = server.endpoints.emplace_back(Buffer::Adopt(std::string(64, 'a')));
    connection->SetHandler(endpoint);
    endpoint.connection = std::move(connection);
  };
  ASSIGN_OR_RETURN(const auto listener, server.network.Listen(address, {}, accept));
  const Buffer request = Buffer::Adopt(std::string(options.request_bytes, 'r'));
  std::string client_report;
  std::thread client_thread([&] {
    for (size_t index = 0; index < options.connection_count; ++index) {
      Endpoint& endpoint = client.endpoints.emplace_back(request);
      endpoint.connection = client.network.Connect(address, {}, endpoint);
    }
    client.loop.Run();
    for (const Endpoint& endpoint : client.endpoints) {
      for (size_t index = 0; index < options.window; ++index) endpoint.connection->Send({&request, 1});
    }
    client_report = client.MeasureInterval(options.duration_seconds);
  });
  fmt::print("setup:  {}\n", server.loop.RunUntilComplete(MeasureSetup(server, options.connection_count)));
  client.loop.Stop();
  fmt::print("server: {}\n", server.MeasureInterval(options.duration_seconds));
  client_thread.join();
  fmt::print("client: {}\n", client_report);
  return {};
}

}  // namespace
}  // namespace mendfs

int main(int argument_count, char** arguments) {
  mendfs::Options options;
  CLI::App app("Measures the mendfs transport on loopback");
  app.add_option("--port", options.port, "Loopback port");
  app.add_option("--size", options.request_bytes, "Bytes per request")
      ->check(CLI::Range(size_t{0}, mendfs::kMaxMessageBytes));
  app.add_option("--connections", options.connection_count, "Connections")->check(CLI::Range(1, 100'000));
  app.add_option("--window", options.window, "Outstanding requests per connection")
      ->check(CLI::Range(1, 10'000));
  app.add_option("--duration", options.duration_seconds, "Seconds")->check(CLI::Range(0.1, 3600.0));
  app.add_flag("--encryption", options.encryption, "Keep all traffic in TLS");
  CLI11_PARSE(app, argument_count, arguments);
  const mendfs::Result<> result = mendfs::RunBenchmark(options);
  if (!result) fmt::print(stderr, "{}\n", mendfs::FormatError(result.error()));
  return result ? 0 : 1;
}
