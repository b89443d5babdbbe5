# Committed state (P11) on real processes, which are killed at random moments.

file(GLOB client_sources CONFIGURE_DEPENDS client/*.cpp)
add_executable(state-client ${client_sources})
target_link_libraries(state-client PRIVATE relay_program)

file(GLOB case_sources CONFIGURE_DEPENDS cases/*.cpp)
add_executable(state-cases ${case_sources})
target_link_libraries(state-cases PRIVATE relay_program)

add_executable(state-events events/main.cpp)
target_link_libraries(state-events PRIVATE relay_program)

add_executable(state-large large/main.cpp)
target_link_libraries(state-large PRIVATE relay_program)
target_link_options(state-large PRIVATE LINKER:--wrap=ec_init_tables)

add_executable(state-chain chain/main.cpp)
target_link_libraries(state-chain PRIVATE chaos_checker)

add_executable(state-long-list long_list/main.cpp)
target_link_libraries(state-long-list PRIVATE chaos_checker)

add_executable(state-drains drains/main.cpp)
target_link_libraries(state-drains PRIVATE relay_program)

add_executable(state-halves halves/main.cpp)
target_link_libraries(state-halves PRIVATE relay_program)

add_executable(state-formats formats/program.cpp)
target_link_libraries(state-formats PRIVATE relay_program)

function(add_state_tests file)
  foreach(case IN LISTS ARGN)
    add_python_test(state.${file}.${case} ${file}_test.py ARGS ${case} TIMEOUT 600 PROCESSORS 4
                    LABELS state sanitize)
  endforeach()
endfunction()

add_state_tests(memory OneLossAtATime LossesInARestore TooManyLosses Misuse PlantedErrors)
add_state_tests(events ParityOfChanges)
add_state_tests(events TwoLosses DamagedFile Leaving LeaversExitCode CopiesOfChanges CountOfRegroups)
add_state_tests(resume Resuming OnlyWhatIsMissing Misuse)
add_state_tests(directory NewJobs BadFiles FullDisk)
add_state_tests(cases Fence Strangers Restores EarlierJobs Bodies DifferingCalls Slices)
add_state_tests(cases LaterContainers)
add_state_tests(chain Chains)
add_state_tests(disk Disk Names)
add_state_tests(halves SeesTheStart StartsAgain Witness NeverResumed PlantedErrors)
add_state_tests(formats EveryFormat)
if(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  add_executable(state-lambda formats/struct_in_a_lambda.cpp)
  target_link_libraries(state-lambda PRIVATE relay_program)
  add_state_tests(formats Clang)
endif()
add_state_tests(large Owners Parity Attempts Newcomers)
# A sanitizer's own allocator dies under a limit on the address space.
add_state_tests(events NoRoom)
set_tests_properties(state.events.NoRoom PROPERTIES LABELS state)
add_state_tests(drains LastCommit NoRoom)
set_tests_properties(state.drains.NoRoom PROPERTIES LABELS state)
# And it keeps what has been freed.
add_state_tests(large Costs)
add_state_tests(long_list Losses Memory)
set_tests_properties(state.large.Costs state.long_list.Losses state.long_list.Memory
                     PROPERTIES LABELS state)

add_python_test(state.fields.Compiling fields_test.py TIMEOUT 600 PROCESSORS 1 LABELS state
                ENVIRONMENT CXX=${CMAKE_CXX_COMPILER}
                            RELAY_INCLUDES=${PROJECT_SOURCE_DIR}/include:${PROJECT_BINARY_DIR}/include)
add_python_test(state.slice_call.Compiling slice_call_test.py TIMEOUT 600 PROCESSORS 1 LABELS state
                ENVIRONMENT CXX=${CMAKE_CXX_COMPILER} RELAY_INCLUDES=${PROJECT_SOURCE_DIR}/include)
