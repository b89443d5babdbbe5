# The code that reads TCP_INFO, built with the record that Linux 4.18 declares and run with the one
# that it gives. If that code names a later field, this does not compile.
find_file(RELAY_LINUX_TCP_HEADER linux/tcp.h REQUIRED)
file(READ ${RELAY_LINUX_TCP_HEADER} header)
string(REGEX REPLACE "tcpi_delivered_ce;[^}]*}" "tcpi_delivered_ce;\n}" header "${header}")
file(GENERATE OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/include/linux/tcp.h CONTENT "${header}")

add_executable(old-kernel-tests short_tcp_info_test.cpp
  ${PROJECT_SOURCE_DIR}/src/os/socket.cpp ${PROJECT_SOURCE_DIR}/src/os/tcp_loss.cpp)
target_include_directories(old-kernel-tests SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)
target_link_libraries(old-kernel-tests PRIVATE relay_internals GTest::gtest_main)
target_link_options(old-kernel-tests PRIVATE LINKER:--wrap=getsockopt)
gtest_discover_tests(old-kernel-tests DISCOVERY_MODE PRE_TEST PROPERTIES LABELS unit TIMEOUT 600)
