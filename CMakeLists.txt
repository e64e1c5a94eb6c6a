cmake_minimum_required(VERSION 3.25)
project(mendfs VERSION 0.2.2 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers
                    -Wno-missing-field-initializers)

find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(cereal REQUIRED)
find_package(fmt REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(tl-expected REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

# Builds every source file of the current directory as the static library mendfs_<name>.
function(add_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_library(mendfs_${name} STATIC ${sources})
  target_link_libraries(mendfs_${name} PUBLIC ${ARGN})
endfunction()

enable_testing()
file(GLOB build_files CONFIGURE_DEPENDS src/*/CMakeLists.txt tests/*/CMakeLists.txt bench/*/CMakeLists.txt
     examples/*/CMakeLists.txt)
foreach(build_file ${build_files})
  cmake_path(GET build_file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
add_subdirectory(packaging)
