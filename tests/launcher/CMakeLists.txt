# `relay run` on real processes. Each test_*.py is one test to CTest, but for test_endings.py.

add_executable(launcher-puppet puppet.cpp)
target_link_libraries(launcher-puppet PRIVATE relay_program relay_internals)
add_executable(launcher-one-epoch one_epoch.cpp)
target_link_libraries(launcher-one-epoch PRIVATE relay_program)
add_executable(launcher-slow-updates slow_updates.cpp)
target_link_libraries(launcher-slow-updates PRIVATE relay_program)
add_executable(launcher-roll-call roll_call.cpp)
target_link_libraries(launcher-roll-call PRIVATE relay_program)
add_executable(launcher-gated-samples gated_samples.cpp)
target_link_libraries(launcher-gated-samples PRIVATE relay_program)
add_executable(launcher-gated-phases gated_phases.cpp)
target_link_libraries(launcher-gated-phases PRIVATE relay_program)
add_executable(launcher-after-a-loss after_a_loss.cpp)
target_link_libraries(launcher-after-a-loss PRIVATE relay_program)
add_executable(launcher-as-linux-4-18 as_linux_4_18.cpp)

file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} test_*.py)
list(REMOVE_ITEM scripts test_endings.py)
foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  add_python_test(launcher.${name} ${script} ARGS -v LABELS launcher TIMEOUT 900 PROCESSORS 1)
endforeach()

# These mostly sleep, so each class is a test, and they can run side by side.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS test_endings.py)
file(STRINGS test_endings.py classes REGEX "^class ")
list(TRANSFORM classes REPLACE "^class ([A-Za-z0-9_]+).*" "\\1")
foreach(class ${classes})
  add_python_test(launcher.test_endings.${class} test_endings.py ARGS -v ${class}
    LABELS launcher TIMEOUT 900 PROCESSORS 1)
endforeach()
