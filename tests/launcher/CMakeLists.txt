# `relay run` on real processes. Each test_*.py is one test to CTest.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_executable(launcher-puppet puppet.cpp)
target_link_libraries(launcher-puppet PRIVATE relay_program relay_internals)

file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  add_test(NAME launcher.${name} COMMAND Python3::Interpreter -B ${script} -v)
  set_tests_properties(launcher.${name} PROPERTIES LABELS launcher TIMEOUT 900
                       ENVIRONMENT PROGRAM_FOLDER=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()
