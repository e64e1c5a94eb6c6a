find_path(PROTOZERO_INCLUDE_DIRECTORY protozero/pbf_reader.hpp REQUIRED)
add_module(base absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::node_hash_map
           Boost::headers cereal::cereal fmt::fmt PkgConfig::xxhash spdlog::spdlog tl::expected)
target_include_directories(mendfs_base SYSTEM PUBLIC ${PROTOZERO_INCLUDE_DIRECTORY})
target_include_directories(mendfs_base PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
# A separate object, which tests/upgrade replaces.
set_source_files_properties(build_info.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON
                                                     COMPILE_DEFINITIONS MENDFS_VERSION="${PROJECT_VERSION}")
