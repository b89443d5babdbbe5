# The Python package on real processes. Each test_*.py is one test to CTest.
find_package(Python REQUIRED COMPONENTS Interpreter)

file(GLOB scripts CONFIGURE_DEPENDS test_*.py)
foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  add_test(NAME python.${name} COMMAND Python::Interpreter -B ${script} -v)
  set_tests_properties(python.${name} PROPERTIES LABELS python TIMEOUT 900 PROCESSORS 4
    ENVIRONMENT "RELAY_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${PROJECT_BINARY_DIR}/python")
endforeach()
