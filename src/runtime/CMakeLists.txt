find_package(OpenSSL 3 REQUIRED)
add_module(runtime mendfs_base absl::any_invocable absl::strings OpenSSL::SSL Threads::Threads)
