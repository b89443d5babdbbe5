# The `relay` program. Its target has another name, since `relay` is the library.
file(GLOB_RECURSE launcher_sources CONFIGURE_DEPENDS *.cpp)
add_executable(relay-launcher ${launcher_sources})
target_include_directories(relay-launcher PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
set_source_files_properties(main.cpp PROPERTIES
                            COMPILE_DEFINITIONS RELAY_VERSION="${PROJECT_VERSION}")
set_target_properties(relay-launcher PROPERTIES OUTPUT_NAME relay)
target_link_libraries(relay-launcher PRIVATE relay_program relay_internals)

find_package(PkgConfig QUIET)
if(PKG_CONFIG_FOUND)
  pkg_check_modules(HWLOC IMPORTED_TARGET hwloc>=2.5)
endif()
if(HWLOC_FOUND)
  target_link_libraries(relay-launcher PRIVATE PkgConfig::HWLOC)
  set_source_files_properties(run/topology.cpp PROPERTIES COMPILE_DEFINITIONS RELAY_HAS_HWLOC)
endif()
