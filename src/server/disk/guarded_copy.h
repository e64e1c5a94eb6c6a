// A store to a file mapping that reports the file system's error instead of ending the process.
#pragma once

#include <string_view>

namespace mendfs {

// Returns false if the copy raised SIGBUS, which leaves `destination` partly written. The first call installs
// a signal handler, which passes any other SIGBUS on.
bool CopyToMapping(std::string_view bytes, char* destination);

}  // namespace mendfs
