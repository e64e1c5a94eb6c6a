find_package(OpenSSL 3 REQUIRED)
add_module(client mendfs_register absl::cleanup OpenSSL::Crypto)
