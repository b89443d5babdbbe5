# The documents: each page's samples are one test. CONTRIBUTING.md says how blocks are marked.

set(python Python3::Interpreter)
if(RELAY_BUILD_PYTHON)
  find_package(Python REQUIRED COMPONENTS Interpreter)
  set(python Python::Interpreter)
endif()

function(add_docs_test name processors script)
  add_python_test(docs.${name} ${script} ARGS ${ARGN} PYTHON ${python}
    LABELS docs TIMEOUT 600 PROCESSORS ${processors}
    IMPORTS ${PROJECT_SOURCE_DIR}/tests/packaging ENVIRONMENT RELAY_BUILD=${PROJECT_BINARY_DIR})
endfunction()

add_docs_test(text 1 text_test.py -v)

file(GLOB pages CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/docs/*.md)
foreach(page README.md ${pages})
  add_docs_test(samples.${page} 4 samples_test.py ${page})
endforeach()

add_library(strike MODULE faults/strike.cpp)
target_link_libraries(strike PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(strike PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
foreach(kind Fragments Programs)
  add_docs_test(faults.${kind} 3 faults_test.py -v ${kind})
endforeach()
