# What `cmake --install` puts under the prefix. Nothing there names the prefix, so it can be moved.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Relay)

# Installs NAME.pc, which tells pkg-config how to use one of the libraries.
function(install_pkg_config name description)
  cmake_parse_arguments(PARSE_ARGV 2 pc "" "REQUIRES;CFLAGS;LIBS" "")
  file(RELATIVE_PATH pc_includedir ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
  configure_file(cmake/library.pc.in pkgconfig/${name}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/pkgconfig/${name}.pc
          DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endfunction()

install(TARGETS relay EXPORT Relay INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/relay TYPE INCLUDE)
cmake_path(GET SODIUM_LIBRARY PARENT_PATH sodium_folder)
cmake_path(GET ISAL_LIBRARY PARENT_PATH isal_folder)
get_directory_property(inline_flags DIRECTORY src DEFINITION inline_flags)
install_pkg_config(relay "The C++20 interface" CFLAGS "${inline_flags}"
                   LIBS "-lrelay++ -L${sodium_folder} -lsodium -L${isal_folder} -lisal -pthread -l${CMAKE_DL_LIBS}")

if(RELAY_BUILD_C)
  install(TARGETS relay_c relay_convey EXPORT Relay INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
  install(FILES include/relay.h include/convey.h TYPE INCLUDE)
  # A user's prefix is not among the folders that the loader searches.
  install_pkg_config(relay-c "The C interface, relay.h" LIBS "-Wl,-rpath,\${libdir} -lrelay")
  install_pkg_config(relay-convey "convey.h, for programs written for bale"
                     REQUIRES relay-c LIBS -lrelay-convey)
endif()

if(RELAY_BUILD_PROGRAMS)
  install(TARGETS relay-launcher EXPORT Relay)
  set_target_properties(relay-launcher PROPERTIES EXPORT_NAME launcher)
  install(TARGETS relay-bench relay-kmer relay-chaos)
  install(TARGETS relay_reads relay_paths EXPORT Relay)
  get_directory_property(reads_link_flags DIRECTORY libs DEFINITION reads_link_flags)
  install_pkg_config(relay-reads "Files of sequencing reads, as slices"
                     REQUIRES relay LIBS "-lrelay-reads ${reads_link_flags}")
  install_pkg_config(relay-paths "The paths of a graph" REQUIRES relay LIBS -lrelay-paths)
endif()

install(EXPORT Relay NAMESPACE Relay:: FILE RelayTargets.cmake DESTINATION ${package_folder})
configure_file(cmake/RelayConfig.cmake.in package/RelayConfig.cmake @ONLY)
# Before 1.0, a minor version may change the interface.
write_basic_package_version_file(package/RelayConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(DIRECTORY ${PROJECT_BINARY_DIR}/package/ DESTINATION ${package_folder})
