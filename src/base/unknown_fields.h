// The fields of a tagged structure that a later release has added. See tagged_codec.h.
#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace mendfs {

// Their encoding, which is written back unchanged. Almost always empty, so it is kept out of line.
class UnknownFields {
 public:
  UnknownFields() = default;
  explicit UnknownFields(std::string bytes) : bytes_(std::make_shared<const std::string>(std::move(bytes))) {}

  std::string_view GetBytes() const { return bytes_ ? *bytes_ : std::string_view(); }

  // The positional encoding of codec.h, as in a message, omits them.
  void serialize(auto& /*archive*/) {}  // NOLINT(readability-identifier-naming): cereal finds it by name.

 private:
  std::shared_ptr<const std::string> bytes_;
};

}  // namespace mendfs
