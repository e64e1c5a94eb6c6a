// The name of this machine.
#pragma once

#include <sys/utsname.h>

#include <string>

#include "base/result.h"

namespace mendfs {

inline std::string GetHostName() {
  utsname names{};
  MENDFS_CHECK(uname(&names) == 0);
  return names.nodename;
}

}  // namespace mendfs
