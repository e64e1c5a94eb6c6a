# The statically linked client, and its archive and RPM: `./dev package`. It links the objects of mendfs,
# without the server commands. See journal/client-packages.md.
add_executable(mendfs_static compiled_libraries.cc name_services.cc ${PROJECT_SOURCE_DIR}/src/allocator/options.cc
                             $<TARGET_OBJECTS:mendfs_commands>)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_sources(mendfs_static PRIVATE checksum_avx2.cc checksum_dispatch.cc)
  set_source_files_properties(checksum_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
# The sanitizers need dynamic linking.
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  set_target_properties(mendfs_static PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
# The profile of mendfs has other functions of the same names.
target_compile_options(mendfs_static PRIVATE -Wno-profile-instr-out-of-date -Wno-profile-instr-unprofiled)
target_compile_definitions(mendfs_static PRIVATE $<TARGET_PROPERTY:mendfs_config,INTERFACE_COMPILE_DEFINITIONS>)
target_compile_options(mendfs_static PRIVATE $<TARGET_PROPERTY:mendfs_config,INTERFACE_COMPILE_OPTIONS>)

# By their files, since the targets would bring shared libraries.
foreach(module admin base client cluster config fuse protocol register rpc runtime)
  target_link_libraries(mendfs_static PRIVATE $<TARGET_FILE:mendfs_${module}>)
  add_dependencies(mendfs_static mendfs_${module})
endforeach()
pkg_check_modules(system REQUIRED absl_btree absl_flat_hash_map absl_strings fuse3 libxxhash openssl)
target_link_libraries(mendfs_static PRIVATE ${system_STATIC_LIBRARIES} jemalloc_pic
                                            $<$<BOOL:${MENDFS_USE_IPSEC_MB}>:IPSec_MB>)
target_link_options(mendfs_static PRIVATE -static-pie -s)

set(client_files COMPONENT client EXCLUDE_FROM_ALL)
set(documentation_directory ${CMAKE_INSTALL_DATADIR}/doc/mendfs-client)
install(PROGRAMS $<TARGET_FILE:mendfs_static> TYPE BIN RENAME mendfs ${client_files})
install(PROGRAMS ../mount.mendfs TYPE SBIN ${client_files})
install(PROGRAMS ../mount.mendfs TYPE SBIN RENAME mount.fuse.mendfs ${client_files})
install(FILES ../mendfs.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1 ${client_files})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION ${documentation_directory} ${client_files})
# The notices of the libraries that the executable contains.
install(CODE "
  foreach(package libabsl-dev libboost1.81-dev libc6-dev libcereal-dev libcli11-dev libexpected-dev libfmt-dev
                  libfuse3-dev libipsec-mb-dev libjemalloc-dev libprotozero-dev libspdlog-dev libssl-dev
                  libstdc++6 libtomlplusplus-dev libxxhash-dev nlohmann-json3-dev)
    file(INSTALL /usr/share/doc/\${package}/copyright DESTINATION \${CMAKE_INSTALL_PREFIX}/${documentation_directory}/licenses
         RENAME \${package} OPTIONAL)
  endforeach()" ${client_files})

configure_file(CPackClientConfig.cmake.in ${PROJECT_BINARY_DIR}/CPackClientConfig.cmake @ONLY)
