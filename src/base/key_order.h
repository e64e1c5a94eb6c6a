// Range bounds in the lexicographic order of byte strings.
#pragma once

#include <string>
#include <string_view>

namespace mendfs {

// Returns the first string above `key`, where a scan that ended with `key` continues.
inline std::string GetSuccessorKey(const std::string& key) { return key + '\0'; }

// Returns the first string above all that start with `prefix`. REQUIRES: some byte is below 0xff.
inline std::string GetPrefixEnd(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return end;
}

}  // namespace mendfs
