find_package(OpenSSL 3 REQUIRED)
add_module(runtime mendfs_base absl::any_invocable absl::strings OpenSSL::SSL Threads::Threads)
# It needs linux/tcp.h, which conflicts with netinet/tcp.h.
set_source_files_properties(socket_progress.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
