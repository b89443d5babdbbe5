# The Python package on real processes.
find_package(Python REQUIRED COMPONENTS Interpreter)

foreach(name collectives conveyor counters failures formats graphs interpreter loops merging records resume state
             recovery repeats
             troubles exit_code folders owners builds results slice_call starts
             keys loaded_files slice_threads read_only)
  add_python_test(python.test_${name} ${name}_test.py ARGS -v PYTHON Python::Interpreter
    LABELS python TIMEOUT 900 PROCESSORS 4 IMPORTS ${PROJECT_BINARY_DIR}/python)
endforeach()

if(TARGET refuser)
  add_python_test(python.test_refusals refusals_test.py ARGS -v PYTHON Python::Interpreter
    LABELS python TIMEOUT 900 PROCESSORS 4 IMPORTS ${PROJECT_BINARY_DIR}/python)
endif()

foreach(weight 1 2)
  add_library(weight-${weight} MODULE weight.cpp)
  target_compile_definitions(weight-${weight} PRIVATE WEIGHT=${weight})
  target_link_options(weight-${weight} PRIVATE LINKER:--build-id=none)
  set_target_properties(weight-${weight} PROPERTIES
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()

add_executable(plugin-closer plugin_closer.cpp)
target_link_libraries(plugin-closer PRIVATE relay_program)
