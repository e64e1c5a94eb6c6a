#include "tools/cli/terminal.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "runtime/standard_error_sink.h"

namespace mendfs {

std::string FormatBytes(uint64_t byte_count) {
  constexpr std::array kUnits = {"B", "kB", "MB", "GB", "TB", "PB", "EB"};
  auto value = static_cast<double>(byte_count);
  size_t unit_index = 0;
  for (; value >= 1000; ++unit_index) value /= 1000;
  return fmt::format("{:.{}f} {}", value, unit_index == 0 ? 0 : 1, kUnits[unit_index]);
}

std::string FormatOptionalBytes(std::optional<uint64_t> byte_count) {
  return byte_count ? FormatBytes(*byte_count) : "unknown";
}

std::string FormatSeconds(double seconds) {
  if (seconds < 120) return fmt::format("{:.0f} s", seconds);
  return seconds < 7200 ? fmt::format("{:.0f} min", seconds / 60) : fmt::format("{:.1f} h", seconds / 3600);
}

std::string EscapeName(std::string_view name) {
  std::string quoted = fmt::format("{:?}", name);
  return quoted.size() == name.size() + 2 ? std::string(name) : quoted;
}

ProgressLine::ProgressLine() : is_terminal_(isatty(STDERR_FILENO) == 1) {}

ProgressLine::~ProgressLine() {
  if (is_terminal_) std::fputs("\x1b[K", stderr);
}

void ProgressLine::Draw(std::string_view text) const {
  if (!IsStandardErrorWritable()) return;
  std::fputs(fmt::format("{}{}", text, is_terminal_ ? "\x1b[K\r" : "\n").c_str(), stderr);
}

void ProgressLine::Draw(double fraction, std::string_view text) const {
  constexpr size_t kBarWidth = 20;
  fraction = std::clamp(fraction, 0.0, 1.0);
  const std::string bar(static_cast<size_t>(fraction * kBarWidth), '#');
  Draw(fmt::format("[{:<{}}] {:3.0f}% {}", bar, kBarWidth, 100 * fraction, text));
}

}  // namespace mendfs
