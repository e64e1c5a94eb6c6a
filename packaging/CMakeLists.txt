# Installation, and the Debian package: `./dev package`.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# The installed library contains all modules and exports only the public interface.
add_library(mendfs_shared SHARED $<TARGET_OBJECTS:mendfs_library>)
set_target_properties(mendfs_shared PROPERTIES OUTPUT_NAME mendfs EXPORT_NAME client VERSION ${PROJECT_VERSION}
                                               SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
target_link_libraries(mendfs_shared PUBLIC tl::expected PRIVATE mendfs_library)
target_link_options(mendfs_shared PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_compile_features(mendfs_shared PUBLIC cxx_std_20)

set(cmake_directory ${CMAKE_INSTALL_LIBDIR}/cmake/mendfs)
write_basic_package_version_file(mendfs-config-version.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS mendfs)
install(TARGETS mendfs_shared EXPORT mendfs-targets INCLUDES DESTINATION include)
install(EXPORT mendfs-targets NAMESPACE mendfs:: DESTINATION ${cmake_directory})
install(FILES mendfs-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/mendfs-config-version.cmake
        DESTINATION ${cmake_directory})
install(DIRECTORY ../include/mendfs TYPE INCLUDE)
install(PROGRAMS mount.mendfs TYPE SBIN)
# For a remount without an fstab line, mount(8) takes the type from the kernel: fuse.mendfs.
install(PROGRAMS mount.mendfs TYPE SBIN RENAME mount.fuse.mendfs)
install(FILES mendfs.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/mendfs)
install(DIRECTORY ../docs/ TYPE DOC)
install(FILES ../CHANGELOG.md TYPE DOC)
install(DIRECTORY ../examples/library DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)

add_subdirectory(client)

set(CPACK_GENERATOR DEB)
set(CPACK_SOURCE_GENERATOR "")
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The mendfs developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "self-healing replicated file system")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The server, the FUSE mount, the administrative commands and the C++ client library.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, fuse3, libexpected-dev")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS debian/*)
include(CPack)
