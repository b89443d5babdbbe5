# The independent audit and soak; see README.md. Only short runs are tests here.
find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_library(audit-traffic OBJECT client/epoch.cpp client/phases.cpp)
target_link_libraries(audit-traffic PUBLIC relay_program)

add_executable(audit-client client/main.cpp)
target_link_libraries(audit-client PRIVATE audit-traffic)

add_executable(soak-client soak/client/main.cpp soak/client/diary.cpp soak/client/phases.cpp
                           soak/client/planted.cpp)
target_link_libraries(soak-client PRIVATE audit-traffic)

function(add_smoke_test name label)
  add_test(NAME independent.${name}
    COMMAND ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/audit.py --smoke
            --bin ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${ARGN})
  set_tests_properties(independent.${name} PROPERTIES LABELS ${label} PROCESSORS 4 TIMEOUT 300)
endfunction()

add_smoke_test(smoke cluster --seed 1)
add_smoke_test(fresh_smoke campaign)

add_test(NAME independent.soak.Stories
  COMMAND ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/soak/stories_test.py)
set_tests_properties(independent.soak.Stories PROPERTIES LABELS fault TIMEOUT 300)

# The last three need root, and are reported as skipped without it.
foreach(case PlantedItems Kmer Harness NarrowPortRange Rehearsal)
  add_test(NAME independent.soak.${case}
    COMMAND ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/soak/soak_test.py ${case}
            --bin ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  set_tests_properties(independent.soak.${case} PROPERTIES LABELS fault PROCESSORS 4 TIMEOUT 300
                                                           SKIP_RETURN_CODE 77)
endforeach()

function(add_soak_client_test name client)
  foreach(case Planted Rehearsal)
    add_test(NAME independent.soak.${name}.${case}
      COMMAND ${Python3_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/soak/clients_test.py ${case}
              --bin ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} --client "${client}")
    set_tests_properties(independent.soak.${name}.${case} PROPERTIES
      LABELS fault PROCESSORS 4 TIMEOUT 300 SKIP_RETURN_CODE 77
      ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;OPENBLAS_NUM_THREADS=1")
  endforeach()
endfunction()

if(RELAY_BUILD_C)
  file(GLOB c_client_sources CONFIGURE_DEPENDS soak/c_client/*.cpp)
  add_executable(soak-c-client ${c_client_sources} soak/client/diary.cpp)
  target_link_libraries(soak-c-client PRIVATE audit-traffic Relay::c Relay::convey)
  foreach(interface c convey convey-fatal)
    add_soak_client_test(${interface} "$<TARGET_FILE:soak-c-client> ${interface}")
  endforeach()
endif()

if(RELAY_BUILD_PYTHON)
  find_package(Python REQUIRED COMPONENTS Interpreter)
  add_soak_client_test(python
    "${Python_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/soak/python_client")
endif()
