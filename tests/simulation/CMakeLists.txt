find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_main.cc$")
add_library(mendfs_simulation STATIC ${sources})
target_link_libraries(mendfs_simulation PUBLIC mendfs_admin mendfs_support)

add_executable(simulator simulator_main.cc)
target_link_libraries(simulator PRIVATE CLI11::CLI11 mendfs_simulation Threads::Threads)
