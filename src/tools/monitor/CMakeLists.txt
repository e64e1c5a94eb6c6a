find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
add_module(monitor mendfs_admin mendfs_config nlohmann_json::nlohmann_json)
target_link_libraries(mendfs_monitor PRIVATE prometheus-cpp::core)

# The status page is compiled into the executable.
foreach(extension html css js)
  file(READ page/page.${extension} page_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/page.${extension})
endforeach()
configure_file(page_assets.h.in page_assets.h @ONLY)
target_include_directories(mendfs_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
