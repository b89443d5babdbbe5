# `relay status`, RELAY_STATS and `relay report` on real processes.

add_executable(insight-subject subject.cpp)
target_link_libraries(insight-subject PRIVATE relay_program)
add_executable(insight-busy-subject busy_subject.cpp)
target_link_libraries(insight-busy-subject PRIVATE relay_program)

foreach(name status stats stats_endings stats_paths stats_merge mpi)
  add_python_test(insight.${name} ${name}_test.py ARGS -v
    LABELS insight sanitize TIMEOUT 900 PROCESSORS 1
    IMPORTS ${PROJECT_SOURCE_DIR}/tests/launcher)
endforeach()
set_tests_properties(insight.mpi PROPERTIES LABELS insight)
