# Strangers and shortages, against real processes (P10).

add_executable(hostile-victim victim.cpp)
target_link_libraries(hostile-victim PRIVATE Relay::relay)
add_executable(hostile-old-kernel old_kernel.cpp)
add_executable(hostile-no-signing no_signing.cpp)

# Runs each of the named classes or methods of a Python file as a test of its own.
function(add_hostile_tests labels file)
  foreach(case IN LISTS ARGN)
    add_python_test(hostile.${case} ${file}_test.py ARGS ${case}
                    LABELS ${labels} TIMEOUT 900 PROCESSORS 2)
  endforeach()
endfunction()

add_hostile_tests("cluster;sanitize" strangers
  DuringEpochs WhileConveyorsAreMade DuringRegroups Forging SideProcess
  Crash.test_undisturbed Crash.test_under_siege)
add_hostile_tests("cluster;sanitize" listening Listening)
add_hostile_tests("cluster;sanitize" relaying DeadRank DeadAgent)
add_hostile_tests("cluster;sanitize" lingering Lingering OnAnOldKernel WithoutUnshare)

add_hostile_tests(cluster signing StartsAnyway ForgedPackets)

# A sanitizer needs descriptors and files of its own.
add_hostile_tests(cluster strangers FewDescriptors)
add_hostile_tests(cluster lingering LeftInAListener)
add_hostile_tests(cluster shortage
  Descriptors.test_first_rank Descriptors.test_middle_rank Descriptors.test_last_rank
  Descriptors.test_every_rank Descriptors.test_launcher Descriptors.test_during_regroups
  Descriptors.test_a_stranger_when_there_are_none Descriptors.test_a_loss_when_there_are_none
  Descriptors.test_after_a_regroup
  Descriptors.test_a_replacement_when_the_launcher_has_too_few SharedMemory)
