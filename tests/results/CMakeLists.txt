# Reading commits without a job, from C++ and by `relay inspect`.

add_executable(results-program program.cpp)
target_link_libraries(results-program PRIVATE relay_program)

add_python_test(results.reading results_test.py TIMEOUT 600 PROCESSORS 3 LABELS state sanitize)

add_executable(results-of-python of_python.cpp)
target_link_libraries(results-of-python PRIVATE relay_program)

add_executable(results-sets sets.cpp)
target_link_libraries(results-sets PRIVATE relay_program)
add_python_test(results.sets sets_test.py TIMEOUT 600 PROCESSORS 3 LABELS state sanitize)
