# Real jobs with a key: what their packets and files show, and what an altered byte does.
add_executable(encryption-subject subject.cpp)
target_link_libraries(encryption-subject PRIVATE relay_program)

add_python_test(encryption.files files_test.py TIMEOUT 300 PROCESSORS 1 LABELS cluster)
foreach(case Secrecy Tampering Disagreement)
  add_python_test(encryption.network.${case} network_test.py ARGS ${case} TIMEOUT 300 PROCESSORS 1
                  LABELS cluster IMPORTS ${PROJECT_SOURCE_DIR}/tests/cluster)
endforeach()
add_python_test(encryption.bound bound_test.py ARGS Encrypted.test_where_tls_has_most_of_the_bound
                TIMEOUT 300 PROCESSORS 4 LABELS cluster IMPORTS ${PROJECT_SOURCE_DIR}/tests/cluster)
