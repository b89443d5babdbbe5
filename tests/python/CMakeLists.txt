# The Python package on real processes.
find_package(Python REQUIRED COMPONENTS Interpreter)

foreach(name collectives conveyor counters failures formats graphs interpreter loops merging records resume state
             troubles exit_code folders owners builds results slice_call starts)
  add_python_test(python.test_${name} ${name}_test.py ARGS -v PYTHON Python::Interpreter
    LABELS python TIMEOUT 900 PROCESSORS 4 IMPORTS ${PROJECT_BINARY_DIR}/python)
endforeach()
