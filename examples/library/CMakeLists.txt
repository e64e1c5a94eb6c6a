# Builds on its own against the installed package, and as a part of the mendfs tree.
cmake_minimum_required(VERSION 3.25)
project(publish_frames CXX)
if(PROJECT_IS_TOP_LEVEL)
  find_package(mendfs REQUIRED)
endif()

add_executable(publish_frames publish_frames.cc)
target_link_libraries(publish_frames PRIVATE mendfs::client)
