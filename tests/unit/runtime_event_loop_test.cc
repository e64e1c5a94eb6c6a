// EventLoop timers, cross-thread calls, descriptor watches and signals; framing and addresses.
#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <csignal>
#include <thread>
#include <vector>

#include "runtime/address.h"
#include "runtime/event_loop.h"
#include "runtime/framing.h"

namespace mendfs::runtime_event_loop_test {
namespace {

Task<Duration> MeasureSleep(EventLoop& loop, Duration duration) {
  const TimePoint start_time = loop.GetTime();
  co_await loop.Sleep(duration);
  co_return loop.GetTime() - start_time;
}

TEST(EventLoopTest, FiresAnEarlierTimerThatIsSetAfterALaterOne) {
  EventLoop loop;
  TaskScope scope;
  scope.Spawn(MeasureSleep(loop, 24h));
  for (const Duration duration : {0us, 100us, 3000us, 50us}) {
    EXPECT_GE(loop.RunUntilComplete(MeasureSleep(loop, duration)), duration);
  }
  EXPECT_FALSE(scope.IsEmpty());
}

TEST(EventLoopTest, CountsTheOverrunOfALongTurnButNoTimeBetweenTurns) {
  EventLoop loop;
  loop.Post([] { std::this_thread::sleep_for(300ms); });
  loop.Stop();
  loop.Run();
  const Duration overrun = loop.GetTurnOverrun(loop.GetTime());
  EXPECT_GE(overrun, 200ms);
  EXPECT_EQ(loop.GetTurnOverrun(loop.GetTime() + 1h), overrun);
}

TEST(EventLoopTest, RunsPostedFunctionsInOrderBeforeStop) {
  EventLoop loop;
  std::vector<int> values;
  std::thread poster([&] {
    for (int value = 0; value < 10000; ++value) loop.Post([&values, value] { values.push_back(value); });
    loop.Stop();
  });
  loop.Run();
  poster.join();
  EXPECT_EQ(values.size(), 10000);
  EXPECT_TRUE(std::ranges::is_sorted(values));
}

TEST(EventLoopTest, WatchIsLevelTriggeredAndMayDestroyItself) {
  EventLoop loop;
  const int descriptor = eventfd(3, EFD_SEMAPHORE);
  int call_count = 0;
  std::unique_ptr<DescriptorWatch> watch = loop.WatchReadable(descriptor, [&] {
    eventfd_t value = 0;
    EXPECT_EQ(eventfd_read(descriptor, &value), 0);
    if (++call_count < 2) return;
    watch.reset();
    loop.Stop();
  });
  loop.Run();
  loop.RunUntilComplete(MeasureSleep(loop, 1ms));
  EXPECT_EQ(call_count, 2);
  EXPECT_EQ(close(descriptor), 0);
}

TEST(EventLoopTest, TerminationSignalsCancelOnlyRunUntilStopped) {
  EventLoop loop;
  loop.StopOnTerminationSignals();
  for (const int signal_number : {SIGTERM, SIGINT}) {
    ASSERT_EQ(std::raise(signal_number), 0);
    EXPECT_GE(loop.RunUntilComplete(MeasureSleep(loop, 2ms)), 2ms);
    EXPECT_FALSE(loop.RunUntilStopped(MeasureSleep(loop, 24h)));
    EXPECT_TRUE(loop.RunUntilStopped(MeasureSleep(loop, 1ms)));
  }
}

TEST(FramingTest, ReassemblesMessagesFromSingleBytes) {
  const std::vector<std::string> expected = {"a", "", std::string(5000, 'b'), "cd"};
  SendQueue queue;
  for (const std::string& message : expected) queue.AppendMessage(std::array{Buffer::Copy(message)});
  FrameParser parser;
  std::vector<std::string> actual;
  while (queue.GetSize() > 0) {
    std::string_view input = queue.GetSegments().front().GetView().substr(0, 1);
    ASSERT_TRUE(parser.Parse(input));
    queue.RemovePrefix(1);
    if (const auto message = parser.TakeMessage()) actual.emplace_back(message->GetView());
  }
  EXPECT_EQ(actual, expected);
}

TEST(AddressTest, ParsesHostsAndPorts) {
  EXPECT_EQ(ParseAddress("store-1.example:7000").value().host, "store-1.example");
  EXPECT_EQ(ParseAddress("[::1]:65535").value().host, "::1");
  EXPECT_EQ(ParseAddress("[::1]:65535").value().port, 65535);
  for (const char* text :
       {"", "host", ":1", "host:", "host:65536", "host:-1", "host:1x", "::1:7", "a b:1", "[]:1"}) {
    EXPECT_TRUE(HasErrorCode(ParseAddress(text), EINVAL)) << text;
  }
}

}  // namespace
}  // namespace mendfs::runtime_event_loop_test
