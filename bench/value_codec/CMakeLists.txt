# Only this benchmark needs libprotobuf. Its code is generated now, so that the linter finds the header.
find_package(Protobuf REQUIRED)
execute_process(COMMAND ${Protobuf_PROTOC_EXECUTABLE} --cpp_out=${CMAKE_CURRENT_BINARY_DIR} value.proto
                WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR} COMMAND_ERROR_IS_FATAL ANY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS value.proto)
add_executable(value_codec_benchmark main.cc ${CMAKE_CURRENT_BINARY_DIR}/value.pb.cc)
target_include_directories(value_codec_benchmark SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(value_codec_benchmark PRIVATE mendfs_allocator mendfs_protocol protobuf::libprotobuf-lite)
