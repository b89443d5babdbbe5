find_package(GTest REQUIRED)
include(GoogleTest)

add_subdirectory(unit)
if(RELAY_BUILD_PROGRAMS)
  add_subdirectory(plan)
  add_subdirectory(launcher)
  add_subdirectory(cluster)
endif()
