# Real jobs with a key: what their packets and files show, and what an altered byte does.
add_executable(encryption-subject subject.cpp)
target_link_libraries(encryption-subject PRIVATE relay_program)

add_python_test(encryption.files files_test.py TIMEOUT 300 PROCESSORS 1 LABELS cluster)
foreach(case Secrecy Tampering Start Disagreement)
  add_python_test(encryption.network.${case} network_test.py ARGS ${case} TIMEOUT 300 PROCESSORS 1
                  LABELS cluster IMPORTS ${PROJECT_SOURCE_DIR}/tests/cluster)
endforeach()
add_python_test(encryption.bound bound_test.py ARGS Encrypted.test_where_tls_has_most_of_the_bound
                TIMEOUT 300 PROCESSORS 4 LABELS cluster IMPORTS ${PROJECT_SOURCE_DIR}/tests/cluster)

find_library(OPENSSL_CRYPTO_LIBRARY crypto REQUIRED)
add_executable(encryption-late-calls late_calls.cpp)
target_include_directories(encryption-late-calls SYSTEM PRIVATE ${OPENSSL_INCLUDE_DIR})
target_link_libraries(encryption-late-calls PRIVATE relay_program ${OPENSSL_CRYPTO_LIBRARY})
add_python_test(encryption.late_calls late_calls_test.py TIMEOUT 300 PROCESSORS 1
                LABELS cluster sanitize)
add_python_test(encryption.settings settings_test.py TIMEOUT 300 PROCESSORS 1 LABELS cluster)
