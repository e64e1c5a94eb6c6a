find_package(OpenSSL 3 REQUIRED)
add_module(runtime mendfs_cluster absl::any_invocable absl::strings OpenSSL::SSL Threads::Threads)
# It needs linux/tcp.h, which conflicts with netinet/tcp.h.
set_source_files_properties(socket_progress.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

# Debian 12's OpenSSL does not use the VAES instructions, which make AES-GCM three times as fast.
string(COMPARE EQUAL "${CMAKE_SYSTEM_PROCESSOR}" x86_64 is_x86_64)
option(MENDFS_USE_IPSEC_MB "Encrypt with intel-ipsec-mb instead of OpenSSL" ${is_x86_64})
if(MENDFS_USE_IPSEC_MB)
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  target_link_libraries(mendfs_runtime PUBLIC ${IPSEC_MB_LIBRARY})
  set_source_files_properties(aes_gcm.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON
                                                    COMPILE_DEFINITIONS MENDFS_USE_IPSEC_MB)
endif()
