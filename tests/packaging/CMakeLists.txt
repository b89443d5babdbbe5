# Every way of getting Relay into another project, tried by a user without root.

# Most of these compile the whole library again, with as many compilers as they have processors.
function(add_packaging_test name python)
  add_python_test(packaging.${name} ${name}_test.py ARGS -v PYTHON ${python}
    LABELS packaging TIMEOUT 1800 PROCESSORS 8
    ENVIRONMENT RELAY_BUILD=${PROJECT_BINARY_DIR} CMAKE_BUILD_PARALLEL_LEVEL=8)
  # Started last, they would run for minutes beside idle cores.
  set_tests_properties(packaging.${name} PROPERTIES COST 100)
endfunction()

add_packaging_test(packages Python3::Interpreter)
add_packaging_test(debian Python3::Interpreter)
set_tests_properties(packaging.packages packaging.debian PROPERTIES PROCESSORS 1)
add_packaging_test(install Python3::Interpreter)
add_packaging_test(subdirectory Python3::Interpreter)
if(RELAY_BUILD_PYTHON)
  find_package(Python REQUIRED COMPONENTS Interpreter)
  add_packaging_test(pip Python::Interpreter)
endif()
