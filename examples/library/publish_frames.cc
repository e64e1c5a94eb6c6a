// Publishes one frame with blocking calls and ten more asynchronously. Usage: publish_frames CLUSTER_TOML
#include <mendfs/blocking_client.h>
#include <mendfs/client.h>

#include <cstdlib>
#include <future>
#include <iostream>
#include <string>
#include <system_error>
#include <vector>

namespace {

template <typename T>
T GetValueOrExit(mendfs::Result<T> result) {
  if (!result) {
    std::cerr << std::generic_category().message(result.error().code) << ": " << result.error().message
              << '\n';
    std::exit(1);
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

void PublishBlocking(const std::string& config_path) {
  const auto client = GetValueOrExit(mendfs::BlockingClient::Connect(config_path));
  const auto directory = client.MakeDirectory("/example");
  if (!directory && directory.error().code != EEXIST) GetValueOrExit(directory);

  const auto file = GetValueOrExit(client.Open("/example/frame.0.tmp", O_WRONLY | O_CREAT | O_TRUNC));
  GetValueOrExit(client.Write(file, 0, "pixels of frame 0"));
  GetValueOrExit(client.Close(file));
  GetValueOrExit(client.Rename("/example/frame.0.tmp", "/example/frame.0"));
  std::cout << GetValueOrExit(client.ReadFile("/example/frame.0")) << '\n';
}

void PublishAsynchronously(const std::string& config_path) {
  std::vector<std::promise<mendfs::Result<mendfs::Attributes>>> results(10);
  const auto client = GetValueOrExit(mendfs::Client::Connect(config_path));
  for (size_t index = 0; index < results.size(); ++index) {
    const std::string number = std::to_string(index + 1);
    client.PublishFile("/example/frame." + number, "pixels of frame " + number)
        .Start([&result = results[index]](auto attributes) { result.set_value(std::move(attributes)); });
  }
  for (auto& result : results) GetValueOrExit(result.get_future().get());
  std::cout << GetValueOrExit(client.ReadDirectory("/example").Wait()).size() << " frames in /example\n";
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    std::cerr << "usage: publish_frames CLUSTER_TOML\n";
    return 2;
  }
  PublishBlocking(arguments[1]);
  PublishAsynchronously(arguments[1]);
}
