// Restricts the static client to the name services that are built into glibc. For any other one in
// /etc/nsswitch.conf, glibc would load the host's module, and with it a second, incompatible C library.
#include <nss.h>

namespace {

[[gnu::constructor]] void RestrictNameServices() {
  __nss_configure_lookup("hosts", "files dns");
  __nss_configure_lookup("passwd", "files");
  __nss_configure_lookup("group", "files");
}

}  // namespace
