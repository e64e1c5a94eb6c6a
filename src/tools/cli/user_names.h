// The names of users, for reports.
#pragma once

#include <pwd.h>

#include <cstdint>
#include <map>
#include <string>

namespace mendfs {

class UserNames {
 public:
  // Returns the decimal id of a user that this machine does not know.
  const std::string& GetName(uint32_t user_id) {
    const auto [name, is_new] = names_.try_emplace(user_id);
    if (is_new) {
      const passwd* user = getpwuid(user_id);
      name->second = user != nullptr ? user->pw_name : std::to_string(user_id);
    }
    return name->second;
  }

 private:
  std::map<uint32_t, std::string> names_;
};

}  // namespace mendfs
