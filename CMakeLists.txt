cmake_minimum_required(VERSION 3.25)
project(mendfs VERSION 0.3.0 LANGUAGES CXX)

# Builds without RocksDB. It is off because the result has no server. Turn it on for a client on a distribution
# that lacks the server's libraries. See journal/client-packages.md.
option(MENDFS_CLIENT_ONLY "Build only the mount, the library and the commands that need no server code" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers
                    -Wno-missing-field-initializers)
# Checkouts in different directories then share the compiler cache.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}=.)

find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(cereal REQUIRED)
find_package(fmt REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(tl-expected REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

# Compiles the sources of `target` in batches of about `batch_size` files, which share the cost of their headers.
# A hash of its name gives each file its batch within its directory, so that a new file rarely changes another batch.
function(compile_in_batches target batch_size)
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    cmake_path(GET source PARENT_PATH directory)
    cmake_path(GET directory FILENAME directory_name)
    cmake_path(GET source FILENAME name)
    set(siblings ${sources})
    list(FILTER siblings INCLUDE REGEX "/${directory_name}/[^/]+$")
    list(LENGTH siblings sibling_count)
    string(MD5 hash ${name})
    string(SUBSTRING ${hash} 0 6 hash)
    math(EXPR batch_index "0x${hash} % (${sibling_count} / ${batch_size} + 1)")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${directory_name}_${batch_index})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
endfunction()

# Builds the source files in and below the current directory as the static library mendfs_<name>.
function(add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(mendfs_${name} STATIC ${sources})
  target_link_libraries(mendfs_${name} PUBLIC ${ARGN})
  compile_in_batches(mendfs_${name} 12)
endfunction()

# Usage: add_subdirectories(PATTERN...)
function(add_subdirectories)
  list(TRANSFORM ARGN APPEND /CMakeLists.txt)
  file(GLOB build_files CONFIGURE_DEPENDS ${ARGN})
  foreach(build_file ${build_files})
    cmake_path(GET build_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

add_subdirectories(src/* src/tools/admin src/tools/cli)
if(NOT MENDFS_CLIENT_ONLY)
  enable_testing()
  add_subdirectories(src/server/* src/tools/bench src/tools/monitor src/tools/workload tests/* bench/* examples/*)
endif()
add_subdirectory(packaging)
