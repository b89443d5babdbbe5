# The C++ library, librelay++.
forbid_exit_time_destructors()
find_package(Threads REQUIRED)
find_path(SODIUM_INCLUDE_DIR sodium.h REQUIRED)
find_library(SODIUM_LIBRARY sodium REQUIRED)
find_path(XXHASH_INCLUDE_DIR xxhash.h REQUIRED)
find_path(ISAL_INCLUDE_DIR isa-l/erasure_code.h REQUIRED)
find_library(ISAL_LIBRARY isal REQUIRED)

file(GLOB_RECURSE relay_sources CONFIGURE_DEPENDS *.cpp)
if(RELAY_WITH_UCX)
  list(FILTER relay_sources EXCLUDE REGEX "/src/link/without_ucx\\.cpp$")
else()
  list(FILTER relay_sources EXCLUDE REGEX "/src/link/ucx/[^/]+$")
endif()
list(FILTER relay_sources EXCLUDE REGEX "/src/(agent/main|job/agent_program)\\.cpp$")
add_library(relay_objects OBJECT ${relay_sources})

# The library carries the agent's program as data. That is linked from an archive of the same
# objects, and so takes only those that it needs.
add_library(relay_archive STATIC $<TARGET_OBJECTS:relay_objects>)
add_executable(relay-agent agent/main.cpp)
target_link_libraries(relay-agent PRIVATE relay_archive Threads::Threads ${SODIUM_LIBRARY}
                                          ${CMAKE_DL_LIBS})
if(NOT RELAY_SANITIZE)
  target_link_options(relay-agent PRIVATE -s)
endif()
# The expression keeps a multi-configuration generator from adding a folder.
set_target_properties(relay-agent PROPERTIES RUNTIME_OUTPUT_DIRECTORY $<1:${CMAKE_CURRENT_BINARY_DIR}>)
set(agent_file ${CMAKE_CURRENT_BINARY_DIR}/relay-agent)
set_source_files_properties(job/agent_program.cpp PROPERTIES OBJECT_DEPENDS ${agent_file}
                            COMPILE_DEFINITIONS RELAY_AGENT_FILE="${agent_file}"
                            COMPILE_OPTIONS -fno-lto)

add_library(relay STATIC $<TARGET_OBJECTS:relay_objects> job/agent_program.cpp)
add_dependencies(relay relay-agent)
add_library(Relay::relay ALIAS relay)
# -lrelay is the C interface.
set_target_properties(relay PROPERTIES OUTPUT_NAME relay++)
foreach(target relay_objects relay-agent relay)
  set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_compile_features(${target} PUBLIC cxx_std_20)
  target_compile_options(${target} PRIVATE -fno-semantic-interposition)
  target_include_directories(${target}
    PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
    PRIVATE ${CMAKE_CURRENT_SOURCE_DIR} ${SODIUM_INCLUDE_DIR} ${XXHASH_INCLUDE_DIR})
endforeach()
target_link_libraries(relay PRIVATE Threads::Threads $<BUILD_INTERFACE:${SODIUM_LIBRARY}>
                                    $<INSTALL_INTERFACE:Relay::sodium>)
target_include_directories(relay_objects PRIVATE ${ISAL_INCLUDE_DIR})
target_link_libraries(relay PRIVATE $<BUILD_INTERFACE:${ISAL_LIBRARY}> $<INSTALL_INTERFACE:Relay::isal>)
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  set_source_files_properties(channel/checksum_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
  # Lets the inline push prefetch for writing. Processors without the instruction ignore it.
  set(inline_flags -mprfchw)
  target_compile_options(relay PUBLIC $<$<COMPILE_LANGUAGE:CXX>:${inline_flags}>)
  target_compile_options(relay_objects PRIVATE ${inline_flags})
endif()

target_link_libraries(relay PRIVATE ${CMAKE_DL_LIBS})

# OpenSSL is loaded at run time, and only by a process that has an encryption key.
find_path(OPENSSL_INCLUDE_DIR openssl/ssl.h REQUIRED)
find_library(OPENSSL_SSL_LIBRARY ssl REQUIRED)
cmake_path(GET OPENSSL_SSL_LIBRARY PARENT_PATH openssl_folder)
target_include_directories(relay_objects SYSTEM PRIVATE ${OPENSSL_INCLUDE_DIR})
set_source_files_properties(os/openssl.cpp PROPERTIES
                            COMPILE_DEFINITIONS RELAY_OPENSSL_FOLDER="${openssl_folder}")

# UCX is loaded at run time, and only by a program that asks for it.
if(RELAY_WITH_UCX)
  find_path(UCX_INCLUDE_DIR ucp/api/ucp.h REQUIRED)
  find_library(UCX_LIBRARY libucp.so.0 REQUIRED)
  target_include_directories(relay_objects SYSTEM PRIVATE ${UCX_INCLUDE_DIR})
  set_source_files_properties(link/ucx/library.cpp PROPERTIES
                              COMPILE_DEFINITIONS RELAY_UCX_LIBRARY="${UCX_LIBRARY}")
endif()

# For `relay`, the C library and the tests, which reach below the public headers.
add_library(relay_internals INTERFACE)
target_include_directories(relay_internals INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(relay_internals INTERFACE relay)
