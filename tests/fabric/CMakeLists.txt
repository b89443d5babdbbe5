# The promises over UCX, on its TCP transport, with names that start with `fabric.`: the scenarios of
# tests/cluster/ and relay-chaos as they are, and tests of what only UCX has.

# It is preloaded into Python and other programs too, which have no sanitizer's runtime.
add_library(allow-ucx-tcp MODULE allow_ucx_tcp.cpp)
target_compile_options(allow-ucx-tcp PRIVATE -fno-sanitize=all)
target_link_options(allow-ucx-tcp PRIVATE -fno-sanitize=all)
set(over_ucx_tcp RELAY_FABRIC=ucx-tcp LD_PRELOAD=$<TARGET_FILE:allow-ucx-tcp>)

function(add_fabric_drivers processors script)
  foreach(case IN LISTS ARGN)
    add_python_test(fabric.${case} ${script} ARGS ${case} LABELS fabric TIMEOUT 900
      PROCESSORS ${processors} IMPORTS ${PROJECT_SOURCE_DIR}/tests/cluster
      ENVIRONMENT ${over_ucx_tcp})
  endforeach()
endfunction()

function(add_fabric_scenarios processes nodes hops)
  foreach(scenario IN LISTS ARGN)
    set(name fabric.${scenario}/${processes}_on_${nodes}_in_${hops}_hops)
    add_test(NAME ${name} COMMAND
      ${bin}/relay run -n ${processes} --emulate-nodes ${nodes} ${bin}/cluster-client ${scenario})
    set_tests_properties(${name} PROPERTIES LABELS fabric TIMEOUT 900 PROCESSORS 4
                         ENVIRONMENT "${over_ucx_tcp};RELAY_HOPS=${hops}")
  endforeach()
endfunction()

if(NOT RELAY_WITH_UCX)
  add_fabric_drivers(2 ucx_test.py NotBuilt)
  set_tests_properties(fabric.NotBuilt PROPERTIES LABELS "fabric;sanitize")
  return()
endif()

add_executable(ucx-tests inbox_test.cpp ucx_stream_test.cpp allow_ucx_tcp.cpp)
set_target_properties(ucx-tests PROPERTIES ENABLE_EXPORTS ON)
target_include_directories(ucx-tests SYSTEM PRIVATE ${UCX_INCLUDE_DIR})
target_link_libraries(ucx-tests PRIVATE relay_internals GTest::gtest_main)
gtest_discover_tests(ucx-tests TEST_PREFIX fabric. DISCOVERY_MODE PRE_TEST
                     PROPERTIES LABELS unit TIMEOUT 300)

add_executable(ucx-users-tests users_build_test.cpp)
target_link_libraries(ucx-users-tests PRIVATE relay_internals GTest::gtest_main)
gtest_discover_tests(ucx-users-tests TEST_PREFIX fabric. DISCOVERY_MODE PRE_TEST
                     PROPERTIES LABELS unit TIMEOUT 300)

add_fabric_drivers(4 ucx_test.py FromOutside Errors)
add_fabric_drivers(1 ../cluster/cuts_test.py RefusedFabric DeadFabric FabricPortDown)
add_fabric_drivers(8 ../cluster/memory_test.py Memory.test_three_hops Memory.test_sockets_only)
# Packed, that scenario's items would take so little room that UCX's buffers would never fill.
set_property(TEST fabric.Memory.test_three_hops fabric.Memory.test_sockets_only
             APPEND PROPERTY ENVIRONMENT RELAY_PACKING=off)

add_fabric_scenarios(7 3 3
  Delivery.ItemSizeChangesBetweenEpochs
  Delivery.UnpulledItemHoldsBackDone
  Delivery.EpochsStayApartWithFastAndSlowProcesses
  Delivery.QuietEndingWaitsForWhatDeliveriesPush
  Spans.OfBytes
  Progress.SeveralConveyorsRunAtOnce
  Progress.LoneItemArrivesWithoutAClose
  Deadlock.NoneWithEveryTinyBufferFull
  Deadlock.NoneOnARequestAndReplyPair
  Containers.GatherAnswersInTheOrderAsked
  SizedItems.ArriveWholeAndInOrderFromNoBytesToMoreThanABuffer)
add_fabric_scenarios(9 9 2
  Progress.StalledConveyorDoesNotStallAnother
  Sleep.WhileOpenAndWhileClosed
  Sleep.WhilePushesAreRefused
  Deadlock.NoneWithEveryDefaultBufferFull
  UpdatesLoss.Gather)
set_tests_properties(fabric.Progress.SeveralConveyorsRunAtOnce/7_on_3_in_3_hops
                     fabric.UpdatesLoss.Gather/9_on_9_in_2_hops PROPERTIES LABELS "fabric;sanitize")
add_fabric_scenarios(2 2 1 Standstill.AlsoWithItemsThatNobodyReads)
add_fabric_scenarios(8 4 3 Endgame.NobodyIsDoneWhileTenMillionItemsAreHeldAtHops)

# A test that needs a network namespace and can't make one is reported as skipped.
foreach(scenario
    crash-gateway crash-whole-node crash-just-after-joining crash-in-endgame crash-during-regroup
    crash-leaving-a-child leave restart
    pause-process pause-while-connecting pause-beside-crash
    partition-uneven dead-link-one-way cut-heals-in-time reset-connection damaged-frame)
  add_test(NAME fabric.${scenario} COMMAND ${bin}/relay-chaos run ${scenario})
  set_tests_properties(fabric.${scenario} PROPERTIES ENVIRONMENT "${over_ucx_tcp}"
                       LABELS "fabric;fault" TIMEOUT 900 SKIP_RETURN_CODE 77 PROCESSORS 2)
endforeach()
