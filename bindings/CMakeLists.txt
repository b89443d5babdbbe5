# The shared libraries for C programs: librelay for relay.h, and librelay-convey for convey.h.
forbid_exit_time_destructors()

# Raise it whenever a struct, a constant or a signature in either header changes, or in
# relay/base/window.h.
set(relay_abi_version 2)

# Builds the sources in the folder NAME. Only what its exports.map lists can be seen from outside.
function(add_c_library name output_name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cpp)
  set(target relay_${name})
  set(exports ${CMAKE_CURRENT_SOURCE_DIR}/${name}/exports.map)
  add_library(${target} SHARED ${sources})
  add_library(Relay::${name} ALIAS ${target})
  set_target_properties(${target} PROPERTIES
    OUTPUT_NAME ${output_name} EXPORT_NAME ${name} LINK_DEPENDS ${exports}
    VERSION ${relay_abi_version}.${PROJECT_VERSION_MINOR}.${PROJECT_VERSION_PATCH}
    SOVERSION ${relay_abi_version})
  target_include_directories(${target} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  target_compile_options(${target} PRIVATE -fno-semantic-interposition)
  target_link_options(${target} PRIVATE LINKER:--version-script=${exports})
endfunction()

add_c_library(c relay)
target_compile_definitions(relay_c PRIVATE RELAY_VERSION="${PROJECT_VERSION}")
target_link_libraries(relay_c PRIVATE $<BUILD_INTERFACE:relay_internals>)
# Clang leaves the sanitizers' runtime to the program, and gives a C program only the part for C.
if(RELAY_SANITIZE AND CMAKE_C_COMPILER_ID STREQUAL "Clang")
  target_link_libraries(relay_c INTERFACE -fsanitize-link-c++-runtime stdc++)
endif()

add_c_library(convey relay-convey)
target_compile_definitions(relay_convey PRIVATE CONVEY_NO_INLINE)
target_link_libraries(relay_convey PUBLIC relay_c)
set_target_properties(relay_convey PROPERTIES INSTALL_RPATH $ORIGIN)
