// Text for people: sizes, durations, file names and progress.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/scheduler.h"

namespace mendfs {

// In decimal units, such as "1.5 GB".
std::string FormatBytes(uint64_t byte_count);
std::string FormatOptionalBytes(std::optional<uint64_t> byte_count);
std::string FormatSeconds(double seconds);

// Returns `name` itself if all of it is printable UTF-8, and otherwise a quoted string with escapes.
std::string EscapeName(std::string_view name);

// Progress on stderr: one redrawn line on a terminal, and otherwise a line per call. Destruction erases it.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ~ProgressLine();

  // How often to draw.
  Duration GetInterval() const { return is_terminal_ ? Duration(500ms) : Duration(10s); }
  void Draw(std::string_view text) const;
  // With a bar that is filled to `fraction`.
  void Draw(double fraction, std::string_view text) const;

 private:
  bool is_terminal_;
};

}  // namespace mendfs
