# A user's project, in C++ or in C alone. It is no part of Relay's own build.
#   LANGUAGE        CXX or C
#   RELAY_CHECKOUT  the source, for add_subdirectory; otherwise an installed Relay is found
cmake_minimum_required(VERSION 3.20)
project(Consumer LANGUAGES ${LANGUAGE})
enable_testing()

if(RELAY_CHECKOUT)
  string(COMPARE EQUAL ${LANGUAGE} C RELAY_BUILD_C)
  add_subdirectory(${RELAY_CHECKOUT} relay)
elseif(LANGUAGE STREQUAL C)
  find_package(Relay 0.1 REQUIRED COMPONENTS c convey)
else()
  find_package(Relay 0.1 REQUIRED)
endif()

if(LANGUAGE STREQUAL C)
  add_executable(uses-relay-h uses_relay_h.c)
  target_link_libraries(uses-relay-h PRIVATE Relay::c)
  add_executable(uses-convey-h uses_convey_h.c)
  target_link_libraries(uses-convey-h PRIVATE Relay::convey)
else()
  add_executable(uses-relay-hpp uses_relay_hpp.cpp)
  target_link_libraries(uses-relay-hpp PRIVATE Relay::relay)
endif()
