// Measures the most quorum rounds that a network can carry: a client sends 200 bytes to the three servers of
// a random set and waits for two echoes. There is no encryption, disk or other work.
#include <fmt/format.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <array>
#include <boost/asio.hpp>
#include <future>
#include <random>
#include <span>
#include <thread>

#include "tools/workload/latency_histogram.h"
#include "tools/workload/schedule.h"

namespace mendfs::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr size_t kMessageSize = 200;
constexpr size_t kReplicaCount = 3;

struct Options {
  uint16_t listen_port = 0;
  std::vector<std::string> addresses;
  size_t client_count = 1;
  double start_unix_seconds = 0;
  double duration_seconds = 5;
};

struct Replica {
  tcp::socket socket;
  size_t pending_bytes = 0;
};

asio::awaitable<void> EchoBytes(tcp::socket socket) {
  socket.set_option(tcp::no_delay(true));
  std::array<char, 4 * kMessageSize> buffer{};
  while (true) {
    const size_t size = co_await socket.async_read_some(asio::buffer(buffer), asio::use_awaitable);
    co_await asio::async_write(socket, asio::buffer(buffer, size), asio::use_awaitable);
  }
}

asio::awaitable<void> AcceptConnections(tcp::acceptor acceptor) {
  while (true) {
    tcp::socket socket = co_await acceptor.async_accept(asio::use_awaitable);
    asio::co_spawn(acceptor.get_executor(), EchoBytes(std::move(socket)), asio::detached);
  }
}

void RunRound(std::span<Replica> replicas) {
  std::array<char, kMessageSize> buffer{};
  std::array<pollfd, kReplicaCount> descriptors{};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    replicas[index].pending_bytes += asio::write(replicas[index].socket, asio::buffer(buffer));
    descriptors.at(index) = {.fd = replicas[index].socket.native_handle(), .events = POLLIN};
  }
  while (std::ranges::count(replicas, 0U, &Replica::pending_bytes) < 2) {
    poll(descriptors.data(), descriptors.size(), -1);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (descriptors.at(index).revents != 0)
        replicas[index].pending_bytes -= replicas[index].socket.read_some(asio::buffer(buffer));
    }
  }
}

LatencyHistogram RunClient(const Options& options) {
  asio::io_context context;
  std::vector<Replica> replicas;
  replicas.reserve(options.addresses.size());
  for (const std::string& address : options.addresses) {
    const size_t separator = address.rfind(':');
    tcp::socket& socket = replicas.emplace_back(Replica{tcp::socket(context)}).socket;
    asio::connect(
        socket, tcp::resolver(context).resolve(address.substr(0, separator), address.substr(separator + 1)));
    socket.set_option(tcp::no_delay(true));
  }
  std::mt19937_64 generator(std::random_device{}());
  const Clock::time_point start_time = ConvertUnixSeconds(options.start_unix_seconds);
  if (Clock::now() >= start_time) throw std::runtime_error("the connections were not open at --start-at");
  std::this_thread::sleep_until(start_time);
  Schedule schedule({.duration_seconds = options.duration_seconds}, start_time);
  LatencyHistogram latencies;
  while (const std::optional<Clock::time_point> round_time = schedule.TakeNextStart()) {
    const size_t set_index = generator() % (replicas.size() / kReplicaCount);
    RunRound(std::span(replicas).subspan(set_index * kReplicaCount, kReplicaCount));
    latencies.Record(Clock::now() - *round_time);
  }
  return latencies;
}

void RunClients(const Options& options) {
  if (options.addresses.empty() || options.addresses.size() % kReplicaCount != 0)
    throw std::runtime_error("expected --listen, or three addresses for each set");
  std::vector<std::future<LatencyHistogram>> clients(options.client_count);
  for (auto& client : clients) client = std::async(std::launch::async, RunClient, std::cref(options));
  LatencyHistogram latencies;
  for (auto& client : clients) latencies.Merge(client.get());
  fmt::print(
      R"({{"start_unix_seconds": {}, "rounds_per_second": {:.0f}, "p50_ms": {:.2f}, "p99_ms": {:.2f}}})"
      "\n",
      options.start_unix_seconds, latencies.total_count / options.duration_seconds,
      latencies.GetQuantileMilliseconds(0.5), latencies.GetQuantileMilliseconds(0.99));
}

int RunCommand(int argc, char** argv) {
  CLI::App app("Measures quorum rounds that do no work.");
  Options options;
  app.add_option("--listen", options.listen_port, "Be a server on this port");
  app.add_option("HOST:PORT", options.addresses, "Three servers for each set");
  app.add_option("--clients", options.client_count, "Threads, each with a connection to every server");
  app.add_option("--start-at", options.start_unix_seconds, "Unix seconds, after the time to connect");
  app.add_option("--duration", options.duration_seconds, "Seconds")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  if (options.listen_port == 0) {
    RunClients(options);
    return 0;
  }
  asio::io_context context(1);
  asio::co_spawn(context, AcceptConnections({context, {tcp::v4(), options.listen_port}}), asio::detached);
  context.run();
  return 1;
}

}  // namespace
}  // namespace mendfs::bench

int main(int argc, char** argv) {
  try {
    return mendfs::bench::RunCommand(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "null_rounds: {}\n", error.what());
    return 2;
  }
}
