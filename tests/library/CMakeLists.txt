find_package(OpenSSL 3 REQUIRED)
add_executable(library_scenarios library_scenarios.cc)
target_link_libraries(library_scenarios PRIVATE mendfs_library mendfs_base OpenSSL::Crypto)
