// Usage: name_load CONFIG create|unlink DIRECTORY COUNT
// Creates or unlinks the symbolic links 0 to COUNT - 1 through the library. Exits with 1 if a call fails.
#include <mendfs/client.h>

#include <cstdio>
#include <future>

int main(int /*argument_count*/, char** arguments) {
  auto client = mendfs::Client::Connect(arguments[1], {.is_never_paused = true});
  if (!client) return 1;
  const std::string operation = arguments[2], directory = arguments[3];
  const long name_count = atol(arguments[4]);
  long next_index = 0, running_count = 512, error_count = 0;
  std::promise<void> finished;
  std::function<void()> start_call = [&] {
    if (next_index >= name_count) {
      if (--running_count == 0) finished.set_value();
      return;
    }
    const std::string path = directory + "/" + std::to_string(next_index++);
    const auto finish_call = [&](auto result) {
      if (!result && error_count++ == 0) fprintf(stderr, "%s\n", result.error().message.c_str());
      start_call();
    };
    if (operation == "create") {
      client->CreateSymlink("target", path).Start(finish_call);
    } else {
      client->Unlink(path).Start(finish_call);
    }
  };
  client->Sleep({}).Start([&](auto) {
    for (long count = running_count; count > 0; --count) start_call();
  });
  finished.get_future().wait();
  return error_count > 0;
}
