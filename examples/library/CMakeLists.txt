add_executable(publish_frames publish_frames.cc)
target_link_libraries(publish_frames PRIVATE mendfs::client)
