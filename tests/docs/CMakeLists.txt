# The documents: each page's samples are one test. CONTRIBUTING.md says how blocks are marked.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

set(python Python3::Interpreter)
if(RELAY_BUILD_PYTHON)
  find_package(Python REQUIRED COMPONENTS Interpreter)
  set(python Python::Interpreter)
endif()

function(add_docs_test name script)
  add_test(NAME docs.${name} COMMAND ${python} -B ${CMAKE_CURRENT_SOURCE_DIR}/${script} ${ARGN})
  set(environment RELAY_BUILD=${PROJECT_BINARY_DIR}
                  PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/packaging)
  set_tests_properties(docs.${name} PROPERTIES LABELS docs TIMEOUT 600 SKIP_RETURN_CODE 77
                                               ENVIRONMENT "${environment}")
endfunction()

add_docs_test(text text_test.py -v)

file(GLOB pages CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/docs/*.md)
foreach(page README.md ${pages})
  add_docs_test(samples.${page} samples_test.py ${page})
  set_tests_properties(docs.samples.${page} PROPERTIES PROCESSORS 4)
endforeach()
