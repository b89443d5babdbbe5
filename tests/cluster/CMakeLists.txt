# Tests on real processes and sockets, under `relay run`. All have the label `cluster`; those that
# are light enough for a build with sanitizers also have `sanitize`.

file(GLOB client_sources CONFIGURE_DEPENDS client/*.cpp)
add_executable(cluster-client ${client_sources})
target_link_libraries(cluster-client PRIVATE relay_internals GTest::gmock ${CMAKE_DL_LIBS})

add_library(cluster-plugin MODULE plugin.cpp)
target_link_libraries(cluster-plugin PRIVATE Relay::relay)
add_dependencies(cluster-client cluster-plugin)
set_property(SOURCE client/threads_test.cpp
             PROPERTY COMPILE_DEFINITIONS PLUGIN_PATH="$<TARGET_FILE:cluster-plugin>")

# A light test's processes mostly wait. A heavy one keeps about eight cores busy.
set(light_labels cluster sanitize)
set(light_processors 4)
set(heavy_labels cluster)
set(heavy_processors 8)

function(add_cluster_test name weight)
  add_test(NAME cluster.${name} COMMAND ${ARGN})
  set_tests_properties(cluster.${name} PROPERTIES TIMEOUT 300 LABELS "${${weight}_labels}"
                       PROCESSORS ${${weight}_processors})
endfunction()

# Runs each of cluster-client's SCENARIOS on each of the SHAPES, given as PROCESSES:NODES:HOPS. A
# fourth part, `lanes`, turns those on.
function(add_scenarios weight)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "SHAPES;SCENARIOS;ENVIRONMENT")
  foreach(shape IN LISTS arg_SHAPES)
    string(REPLACE ":" ";" numbers ${shape})
    list(POP_FRONT numbers processes nodes hops lanes)
    set(route ${hops}_hops)
    set(variables RELAY_HOPS=${hops} ${arg_ENVIRONMENT})
    if(lanes)
      string(APPEND route _by_lanes)
      list(APPEND variables RELAY_LANES=on)
    endif()
    foreach(scenario IN LISTS arg_SCENARIOS)
      add_cluster_test(${scenario}/${processes}_on_${nodes}_in_${route} ${weight}
        ${CMAKE_COMMAND} -E env ${variables}
        ${bin}/relay run -n ${processes} --emulate-nodes ${nodes} ${bin}/cluster-client ${scenario})
    endforeach()
  endforeach()
endfunction()

# Runs each of the named classes or methods of a Python file as a test of its own.
function(add_drivers weight file)
  foreach(case IN LISTS ARGN)
    add_python_test(cluster.${file}.${case} ${file}_test.py ARGS ${case} TIMEOUT 300
                    LABELS ${${weight}_labels} PROCESSORS ${${weight}_processors})
  endforeach()
endfunction()

add_scenarios(light SHAPES 1:1:1 4:1:1 5:2:2 7:3:3 7:3:3:lanes SCENARIOS
  Delivery.ItemSizeChangesBetweenEpochs
  Delivery.UnpulledItemComesAgain
  Delivery.UnpulledItemHoldsBackDone
  Delivery.SelfSendsArriveInOrder
  Delivery.EpochsStayApartWithFastAndSlowProcesses
  Delivery.QuietEndingWaitsForWhatDeliveriesPush
  Spans.ToManyTargets
  Spans.ToOneTargetAtATime
  Spans.OfBytes
  Spans.LentWithoutACopy
  Spans.StayOnLoanThroughAPeek
  Spans.AllComeToALoopThatPeeksFirst
  Spans.APeekShowsWhatThePullOfABatchReturns
  Spans.OfBytesLentWithoutACopy
  Progress.SeveralConveyorsRunAtOnce
  Progress.LoneItemArrivesWithoutAClose
  Deadlock.NoneWithEveryTinyBufferFull
  Deadlock.NoneOnARequestAndReplyPair)

add_scenarios(light SHAPES 1:1:1 6:3:3 SCENARIOS
  Misuse.RankOutOfRange
  Misuse.PushBeforeBeginOrAfterClose
  Misuse.UnpullAfterAPullOfMany
  Misuse.CallsOutOfTurn
  Misuse.ItemOfTheWrongSize
  Misuse.MemoryBoundTooSmall)

add_scenarios(light SHAPES 2:2:1 SCENARIOS
  Delivery.UnpulledItemReopensAQuietEpoch
  Lifetime.DestroyedConveyorHoldsNoPort
  Sleep.WithNoBoundOnNaps)

add_scenarios(light SHAPES 5:5:1 SCENARIOS
  Lifetime.ConnectionsOutliveAFailedGenerationAndNothingOnThemDoes)

add_scenarios(light SHAPES 3:1:1 3:3:1 5:2:1 4:2:2 6:2:2 8:4:3 8:4:3:lanes SCENARIOS
  Progress.FlushedItemsArriveWhileTheirSenderStaysAway)

add_scenarios(light SHAPES 1:1:1 3:2:2 SCENARIOS
  PlainThreads.PushingAtOnceAreNeverDoneAndWrong
  PlainThreads.PullingAtOnceAreNeverDoneAndWrong
  PlainThreads.MayTakeTurnsUnderALock
  Threads.AtOnceAreNeverDoneAndWrong
  Threads.ACallDuringAnotherFailsThePhaseEverywhere
  Threads.MayTakeTurnsUnderALock
  ThreadHandles.UpdateEveryKindOfContainerExactlyAndInOrder
  ThreadHandles.ApplyToLargePartsSideBySideButNeverBesideAHandler
  ThreadHandles.AFinishIsRefusedWhileOneHoldsUpdates
  ThreadHandles.OneThatIsSharedFailsThePhase
  ThreadHandles.AFlushByAnotherThreadFailsThePhase
  ThreadHandles.AnotherThreadMayDestroyOne
  ThreadHandles.OneThatOutlivesItsContainerIsRefused
  ThreadHandles.AContainerThatGoesWhileOneHoldsUpdatesFailsTheJob
  ThreadHandles.AHandlerThatThrowsFailsThePhaseAndNotTheThread
  Threads.MayHandAPhaseOnAsTheyExit
  Threads.APluginIsNoSecondThread)
add_scenarios(light SHAPES 3:1:1 SCENARIOS ThreadHandles.OutliveALoss
  ThreadHandles.OneThatOverlapsAPlainCallFailsThePhaseAndMayGoOn)
add_scenarios(light SHAPES 1:1:1 SCENARIOS
  ThreadHandles.AReadOfALargePartThatOverlapsACallFailsThePhase)
add_scenarios(heavy SHAPES 2:1:1 SCENARIOS ThreadHandles.OneThatHoldsUpdatesRefusesAForkedChilds)
add_scenarios(light SHAPES 3:1:1 SCENARIOS Threads.APartOfALargerJobIsRefused)

add_scenarios(light SHAPES 4:2:2 SCENARIOS
  Lifetime.AForkedChildMayDestroyItsCopies
  Lifetime.AForkedChildIsRefusedByAConveyor
  Lifetime.AForkedChildIsRefusedByContainers
  Lifetime.AForkedChildNeitherLeavesNorAbortsTheJob)

add_drivers(light disagreement Disagreement)

add_scenarios(light SHAPES 6:3:2 SCENARIOS
  Recovery.RedoesThePhaseAfterEachLoss
  Recovery.GivesUpOnALossThatKeepsComing
  Recovery.FollowsAProcessThatRegroups
  Recovery.DoesNotRetryAnOverflow
  Recovery.DoesNotRetryMisuse
  Recovery.KeepsTheMessageOfAPhaseThatAbortsAndReturnsAtOnce
  Recovery.TellsTheOthersOfAPhaseThatFailsByItself)
# The hops are left to Relay.
foreach(scenario OutlivesALossThatRaisesTheNeedForMemory
                 AGivenBoundThatALossMakesTooSmallGrowsAndIsLogged)
  add_cluster_test(Recovery.${scenario} light
    ${bin}/relay run -n 8 --emulate-nodes 2
    ${bin}/cluster-client Recovery.${scenario})
endforeach()

add_scenarios(heavy SHAPES 4:1:1 9:9:2 16:4:3 16:4:3:lanes SCENARIOS
  Progress.StalledConveyorDoesNotStallAnother
  Sleep.WhileOpenAndWhileClosed
  Sleep.WhilePushesAreRefused
  Deadlock.NoneWithEveryDefaultBufferFull)

add_scenarios(heavy SHAPES 27:27:3 32:8:3 SCENARIOS
  Delivery.EpochsStayApartWithFastAndSlowProcesses
  Delivery.QuietEndingWaitsForWhatDeliveriesPush
  Progress.LoneItemArrivesWithoutAClose
  Deadlock.NoneWithEveryTinyBufferFull
  Deadlock.NoneOnARequestAndReplyPair)

add_scenarios(heavy SHAPES 8:4:3 SCENARIOS Endgame.NobodyIsDoneWhileTenMillionItemsAreHeldAtHops)
add_scenarios(heavy SHAPES 22:20:1 SCENARIOS EmptyEpochs.HideNoItemThatFollowsThemWhoeverSendsIt)

add_drivers(heavy memory
  Memory.test_one_node Memory.test_three_hops Memory.test_sockets_only Memory.test_tight_bound
  Unpacked.test_three_hops Unpacked.test_sockets_only Unpacked.test_tight_bound)

add_drivers(heavy small_packets SmallPackets TooSmallPackets)

add_drivers(heavy jam CutInAJam CutAsAJamForms CutAsAJamFormsWithDefaultBuffers LongJam
  LongJamWithDefaultBuffers PauseInAJam PauseInAJamOnEthernet PauseInAJamWithDefaultBuffers
  PauseWithGrants PauseWithGrantsInSmallBuffers PauseWithALargeGrant
  PauseWithALargeGrantInSmallPackets)

add_drivers(light cuts ImpatientKernel RepeatedCuts DeafLink)
# These only wait for timeouts.
set(waiting_labels cluster)
set(waiting_processors 1)
add_drivers(waiting logged_waits Log.test_finish Log.test_container Log.test_epochs Log.test_cap)
add_drivers(waiting cuts AwaitedVerdict HandlerUnderACap LateHandshake
  CutsThatNoAgentSees.test_beside_paused_agents CutsThatNoAgentSees.test_short_ones
  CutsThatNoAgentSees.test_under_a_shorter_pause_limit
  FaultFromTheStart.test_calls_that_connect_and_hear_nothing
  FaultFromTheStart.test_a_limit_that_no_full_packet_meets
  FaultFromTheStart.test_a_limit_just_under_the_full_size)
add_drivers(waiting healing Connection DeadPath SlowNetwork Start Third)
add_drivers(waiting storms Split Crowd LongRoundTrip Descriptors)
add_drivers(waiting stalls KeptCall)
add_drivers(light stalls Congestion.test_at_the_senders_host Congestion.test_at_the_receivers_host
  BadPort)
add_drivers(waiting broken_links OnlySmallPackets.test_arrive OnlySmallPackets.test_leave
  OnlySmallPackets.test_leave_for_one_host_at_a_time PausedThird ResettingHost LostDone FullQueues)
add_drivers(waiting stalls ShortCutsOnAnOldKernel DroppedHello PacketsThatCannotLeave
  ShrunkWindow.test_lost_retries_only_delay ShrunkWindow.test_so_they_do_while_the_sender_is_paused
  ShrunkWindow.test_so_they_do_while_the_sender_computes)
add_scenarios(light SHAPES 2:2:1 SCENARIOS
  DeafLinks.TheTwoEndsOfAnIdleLinkDoNotProbeInStep DeafLinks.AnIdleLinkAsksSixTimesWithinThePatience
  DeafLinks.FewProbesOfAnIdleLinkFitIntoACut)

add_drivers(light bench
  Shapes.test_no_launcher Shapes.test_one_node Shapes.test_primes Shapes.test_one_process_a_node
  Shapes.test_a_result_that_can_not_be_written_is_a_failure
  Shapes.test_unequal_nodes Workloads RequestAndReply ClosedEarly KmerCount Packing Output)
add_drivers(heavy bench Shapes.test_many_processes)

add_cluster_test(example.histogram light ${bin}/relay run -n 6 --emulate-nodes 3 ${bin}/histogram)

add_scenarios(light SHAPES 1:1:1 5:2:2 SCENARIOS
  Collectives.AgreeWithSerialAnswers Collectives.CarryValuesLargerThanTheBuffers
  Collectives.CombineStringsWhole Collectives.APrefixSumAddsOnlyWhatRanksGave)
add_scenarios(heavy SHAPES 35:5:3 SCENARIOS Collectives.AgreeWithSerialAnswers
  Collectives.CombineStringsWhole Collectives.ANaNInAnyRankHidesNoOtherValue)
add_scenarios(light SHAPES 4:2:2 SCENARIOS
  Collectives.ABarrierAndAFinishWithoutContainersWaitForAll
  Collectives.MayBeCalledInAPhase
  Collectives.DifferentCallsAreMisuse
  Collectives.DifferentLengthsAreMisuse
  Collectives.DifferentOperationsAreMisuse
  Collectives.DifferentRootsAreMisuse
  Collectives.AFirstContainerInOneProcessIsMisuse
  Collectives.AnOperationThatThrowsFailsAll
  Collectives.SurvivorsAgreeOnWhichCallALossFailed)

# With the hops left to Relay, their links lie only along their tree.
foreach(scenario AgreeWithSerialAnswers CarryValuesLargerThanTheBuffers)
  add_cluster_test(Collectives.${scenario}/along_the_tree light
    ${bin}/relay run -n 19 --emulate-nodes 4 ${bin}/cluster-client Collectives.${scenario})
endforeach()
foreach(scenario AFirstContainerInOneProcessIsMisuse SurvivorsAgreeOnWhichCallALossFailed)
  add_cluster_test(Collectives.${scenario}/along_the_tree light
    ${bin}/relay run -n 4 --emulate-nodes 2 ${bin}/cluster-client Collectives.${scenario})
endforeach()

# The updates layer.
set(container_scenarios
  Containers.ArrayIsExactAfterEachPhase
  Containers.HashMapAppliesTheUsersOperationOnceAtTheOwner
  Containers.ListsKeepEachSendersOrder
  Containers.GatherAnswersInTheOrderAsked
  Containers.ProcessesThatFloodDifferentContainersDoNotDeadlock
  Combining.CountsWhatHandlersAddDuringTheFinish
  Combining.ARollUpThroughCombinersThatFeedEachOtherIsExact
  Handlers.NobodyIsDoneBeforeEveryWalkHasEnded
  Handlers.MailboxesMayAnswerEachOtherAndUseLaterContainers
  Handlers.OrderHoldsThroughOverflowMemory
  Handlers.FeedingAnEarlierContainerWaitsInsteadOfOverflowing
  Handlers.AtTheCapThePhaseFailsEverywhereWithinTheBound
  SizedItems.ArriveWholeAndInOrderFromNoBytesToMoreThanABuffer
  SizedItems.HandlersPassLargeItemsRoundARing)
add_scenarios(light SHAPES 1:1:1 5:2:2 7:3:3 7:3:3:lanes SCENARIOS ${container_scenarios})
add_scenarios(heavy SHAPES 16:1:1 24:8:3 SCENARIOS ${container_scenarios}
  SizedItems.AllSendTheLargestToOneTargetWithinTheBound)
add_scenarios(heavy SHAPES 256:16:3 SCENARIOS
  Handlers.OrderHoldsThroughOverflowMemory
  SizedItems.HandlersPassLargeItemsRoundARing)

add_scenarios(light SHAPES 4:2:2 SCENARIOS
  Containers.ServingAloneDeliversBeforeTheFinish
  Containers.AProcessThatMakesNoUpdateCanBeginAndServe
  Containers.ServingBetweenPhasesBeginsNone
  Containers.EachKindOfTryBeginsThePhase
  Containers.MisuseIsRejectedAndThePhaseGoesOn
  Containers.TryUpdateOfASecondUpdatesTakesNothing
  Containers.ACopyOfAMapAndAPlainArrayMayBeWalkedWhileTheyAreUpdated
  Combining.IsExactWhileHotKeysComeAndGo
  Combining.ANaNHidesNoOtherValue
  Combining.ALongChainDoesNotNestAsDeepAsItIsLong
  Combining.ALoopWhoseUpdatesAreAbsorbedIsNotTakenForIdle
  Combining.HotKeysHardlyTravel
  Combining.FollowsHotKeysThatChange
  Combining.FindsManyKeysThatAreOnlyWarm
  Combining.CountsWhatACombinerPassesToAnEarlierOneDuringTheFinish
  Combining.DestroyingACombinerThatHoldsUpdatesFailsThePhase
  Containers.KeysInTheOrderOfOneHashMapSpreadOverAnother
  Combining.ASendThatThrowsFailsThePhase
  Combining.AnOperationThatThrowsWhileMergingFailsThePhase
  Combining.ASendFunctionCannotFinishThePhase
  Combining.AnEndlessCycleServesTheOthersAndEndsWithAFailure
  Containers.APartThatWasMovedOutStartsAfresh
  Containers.GatherAsksNothingOfABatchWithABadIndex
  Containers.AnUnfinishedPhaseOfAFailedJobDoesNotBlockTheNextJob
  Handlers.NoSendOvertakesOverflowMemoryWhenRoomAppears
  Handlers.ProgressAfterAFinishThatThrewReportsOnlyThatFailure
  Handlers.DestroyingOneOfTwoMailboxesInAPhaseFailsIt
  Handlers.AnOperationThatSendsFailsThePhase)

add_scenarios(light SHAPES 1:1:1 4:2:2 SCENARIOS
  Maps.ARemoteEraseKeepsItsPlaceAmongUpdates
  Maps.APartMayBeChangedErasedFromAndCleared
  Maps.ValuesStartAsTheOperationOrTheProgramSays
  Maps.AnOperationSeesItsKeyAndMayDropTheEntry
  Maps.KeysThatArePlacedAlikeHaveOneOwner
  Maps.ASetHasWhatWasInsertedAndNotErased
  Maps.AGatherTellsAbsentFromZero
  Maps.AGatherBringsWholeLists
  Maps.UpdatesWaitForTheEndOfAWalk
  Maps.TryUpdateAndProgressInAWalkLeaveItsPartStill
  Maps.AnArrayFindsItsOwnElementsByIndex
  Maps.ListsAndACombiningMapMayBeUpdatedInTheirOwnWalks
  Maps.NothingMayMoveEntriesUnderAWalkOrAnOperation
  Maps.AFinishInAWalkThatHoldsUpdatesFailsThePhase
  Maps.AWalkHoldsNoMoreThanTheCap
  Maps.AResumablePhaseRefusesAPartThatWasErasedFrom)
add_scenarios(light SHAPES 1:1:1 2:2:1 SCENARIOS
  Maps.CountsThatWaitNeitherOvertakeAnEraseNorForgetTheInitialValue
  Maps.AppendsThatWaitKeepTheirOrderThroughReadsAndCaps)
add_scenarios(light SHAPES 6:3:2 SCENARIOS Maps.AllOfItOutlivesLosses)
add_scenarios(light SHAPES 1:1:1 SCENARIOS
  LoggedTables.AnOperationKeepsItsOrderAcrossKeysUnlessTheProgramAsks
  LoggedTables.AnOperationThatRunsInAReadIsHeldToItsRules)
add_scenarios(light SHAPES 3:3:1 SCENARIOS LoggedTables.PackedListsAreGatheredAndOutliveALoss)
add_scenarios(light SHAPES 3:3:1 SCENARIOS
  Resuming.SlicesMayFeedAnyContainersAndHandlers
  Resuming.ATotalInAnArrayHasTheSlicesThatAreNotMadeAgain
  Resuming.AWriteThroughAReferenceCountsOnce
  Resuming.ACommitOfSlicesLeavesThePhaseAndTheValues
  Resuming.AnEarlierChangeToAnotherContainerCostsTheProgress
  Resuming.SoDoesAnUpdateOfAScratchContainer
  Resuming.OrAQuestionToAGather
  Resuming.OrAWriteToAPartOfAnotherUpdates
  Resuming.OrAChangeToAValue
  Resuming.OrAWriteToScratchValuesThatCannotBeSaved
  Resuming.WithoutANamedContainerAnyEarlierChangeIsRefused
  Resuming.AWriteThatWouldUndoFinishedSlicesComesBeforeThem
  Resuming.APlainPhaseGetsNothingOfFinishedSlices)
add_scenarios(light SHAPES 3:3:1 SCENARIOS
  ChosenPhases.ARetrySkipsThePhaseThatIsCommitted ChosenPhases.ACallThatCanNeverRunIsRefused)
add_scenarios(light SHAPES 5:5:1 SCENARIOS
  Snapshots.OnlyTheKeysOfTheLostGetTheirUpdatesAgain
  Snapshots.SlicesThatDifferAfterALossGoBackToTheCommit
  Snapshots.AndSoDoThoseThatWriteThroughAReference)
add_scenarios(light SHAPES 6:3:3 SCENARIOS
  Stragglers.OthersMakeTheSlicesOfASlowProcess Stragglers.AlsoIfThatIsRank0)
add_scenarios(light SHAPES 1:1:1 5:2:2 SCENARIOS
  DisjointSets.MergeFromPhaseToPhaseAndFromHandlers DisjointSets.ShowOnlyWhatAFinishHasFound
  DisjointSets.LongWalksAmongOtherJoinsAgreeWithASerialAnswer)
add_scenarios(heavy SHAPES 3:3:1 SCENARIOS
  DisjointSets.AJoinThatClosesALongPathTakesFarFewerTripsThanItHasMembers)
add_scenarios(light SHAPES 6:3:2 SCENARIOS DisjointSets.AStateKeepsThemThroughALoss)
add_scenarios(light SHAPES 6:2:2 SCENARIOS
  Spreading.NobodyGetsMostUpdatesOfAHotOwnerOrAHotKey
  Spreading.AMapWithACapSendsStraightToTheOwner
  Spreading.AnyAmountCountsAndSumsWrap
  Spreading.AProcessMayBeAskedBeforeItsPhaseHasBegun
  Spreading.AllArrivesBeforeFinishWhileHelpersWaitInACollective
  Spreading.AHelperThatDiesFailsThePhase
  Spreading.IsExactWhereHelpersHaveFinishedAndHandlersSend
  Spreading.AResumablePhaseIsExactThroughALoss)
add_scenarios(heavy SHAPES 64:64:1 80:64:3 SCENARIOS
  CountsInRuns.IsExactAmongOtherAmountsHandlersAndWalks
  CountsInRuns.IsExactThroughLossesInAPlainAndAResumablePhase
  SlowRanks.ACountOfSkewedKeysIsExactBesideAPausedRank)
add_scenarios(heavy SHAPES 64:64:1 SCENARIOS
  CountsInRuns.ALoopWhoseKeysGoIntoBinsIsNotTakenForIdle
  CountsInRuns.ATargetThatPollsAddsUpWhatComesInRuns
  CountsInRuns.AWalkUnderASmallCapWaitsForAPausedTarget
  SlowRanks.AHandlersCountsNeedNoRoomForARunUnderACap)
add_scenarios(heavy SHAPES 80:64:3 SCENARIOS
  CountsInRuns.RandomProgramsWithSlowRanksAgreeWithASerialModel)
add_scenarios(heavy SHAPES 2:2:1 7:3:3 ENVIRONMENT RELAY_RUNS=on SCENARIOS
  CountsInRuns.RandomProgramsWithSlowRanksAgreeWithASerialModel
  CountsInRuns.TheEndOfAStreamArrivesWhileTheProcessesOnlyServe
  CountsInRuns.ARandomKeyTakesUnderSevenBytesAndAFrequentOneNone)
# Only in such small buffers does room appear while a run is half sent.
add_scenarios(heavy SHAPES 8:3:3
  ENVIRONMENT RELAY_RUNS=on RELAY_RING_BYTES=4096 RELAY_BLOCK_BYTES=1024 RELAY_FRAME_BYTES=1024
              RELAY_SOCKET_BYTES=4096
  SCENARIOS CountsInRuns.RandomProgramsWithSlowRanksAgreeWithASerialModel)
# Without runs, keys go from the intake straight into buffers that are mostly full.
add_scenarios(heavy SHAPES 6:3:3
  ENVIRONMENT RELAY_RING_BYTES=4096 RELAY_BLOCK_BYTES=1024 RELAY_FRAME_BYTES=1024
              RELAY_SOCKET_BYTES=4096
  SCENARIOS CountsInRuns.RandomProgramsWithSlowRanksAgreeWithASerialModel)
# Between machines counts travel in runs, which so few emulated nodes would not choose.
add_scenarios(heavy SHAPES 6:3:3 ENVIRONMENT RELAY_RUNS=on SCENARIOS
  SlowRanks.ACountOfSkewedKeysIsExactBesideAPausedRank
  SlowRanks.ATablesBufferAndThreadHandlesAgreeWithTheModel
  LargeCounts.AreExactWhereAProcessOnlyFinishesAndWhereAHandlerSendsThem
  Spreading.IsExactWhereHelpersHaveFinishedAndHandlersSend
  Spreading.AResumablePhaseIsExactThroughALoss)
add_scenarios(light SHAPES 5:2:2 SCENARIOS
  AtTheOwner.RunsAreExpandedIntoAFilterATableAndLists
  AtTheOwner.UpdatesKeepTheirOrderThroughAWalk
  AtTheOwner.AMisplacedKeyIsThrownOrFailsThePhase
  AtTheOwner.AResumablePhaseIsExactThroughALoss
  Messages.ArriveWholeAndInOrderWhileHandlersSendMore
  Messages.OneThatIsTooLargeIsRejectedAndThePhaseGoesOn
  Messages.UpdatesOfAMapKeepTheirOrderThroughAWalk
  Messages.AMapOfStringsIsExactThroughALoss)
add_scenarios(heavy SHAPES 6:2:2 SCENARIOS SlowRanks.SumsForAHotOwnerAgreeWithTheModel)
add_scenarios(light SHAPES 3:2:2 SCENARIOS
  SlowRanks.CombinersAndOverflowMemoryAgreeWithTheModel
  SlowRanks.UpdatesThatAreSetAsideOrWaitForAWalkAgreeWithTheModel
  SlowRanks.ATablesBufferAndThreadHandlesAgreeWithTheModel
  Miscounts.OfAHolderFailThePhase
  PlantedErrors.ALostUpdateFailsThePhase
  PlantedErrors.ADoubledUpdateFailsThePhase
  PlantedErrors.AnAlteredKeyFailsThePhase)
add_scenarios(light SHAPES 3:3:1 SCENARIOS
  CalmOrNot.AKeyHasOneOwnerInEveryUpdates
  CalmOrNot.AlsoInOneThatWasFilledBeforeTheRestore
  CalmOrNot.AMapThatIsGivenAnEmptyPartKeepsItsOwners
  CalmOrNot.AnArrayTakesNoPartThatIsPlacedInAnotherWay
  CalmOrNot.AnswersMustBeTakenBeforeTheCommit
  CalmOrNot.SoMustThoseOfAnotherUpdatesIfAPhaseHasAsked
  CalmOrNot.AContainerThatIsLocalToASliceIsToldWhereItBelongs
  CalmOrNot.ASliceCanNotFinishThePhase)
add_scenarios(light SHAPES 2:2:1 SCENARIOS
  Accessors.AnyOperationSeesPackedListsThatItsPartWasGiven
  Accessors.AWalkOverPackedListsSeesWhatItsBodyHasChanged
  Accessors.EachSeesUpdatesInPlaceOnceTheirWalkHasEnded
  Accessors.SoDoThoseOfListsAndMessages
  Accessors.AnUpdateInPlaceKeepsItsOrderInsideAnother
  Accessors.AHandlerSeesItsUpdatesInPlaceBesideThreadHandles
  Accessors.NoRemovalHidesAMisplacedKey
  Accessors.NorDoesAnOperationThatDropsIt
  Accessors.AnErasureOrAConstructorBesideAnotherThreadsCallIsRefused)

add_scenarios(light SHAPES 2:1:1 5:2:2 SCENARIOS
  LargeTables.ApplyEachUpdateOnceAndInOrderWhileTheyGrow
  LargeTables.AGatherStopsInMidBatchWhenRepliesHaveNoRoom
  LargeTables.AReservedMapDoesNotGrow
  LargeTables.AnOperationThatThrowsInMidBatchFailsThePhase)

add_scenarios(light SHAPES 1:1:1 3:2:2 SCENARIOS
  LargeCounts.AreExactAfterEachPhase
  LargeCounts.WaitInNoMoreMemoryThanTheCap
  LargeCounts.AnOperationThatDoesMoreThanAddSeesEveryUpdate
  LargeCounts.AreExactForWideKeysAndNarrowValues
  LargeCounts.ProgressAloneShowsThemToAReferenceThatWasTakenBefore
  LargeCounts.AreExactWhereAProcessOnlyFinishesAndWhereAHandlerSendsThem)
add_scenarios(light SHAPES 1:1:1 SCENARIOS LargeCounts.AGatherSeesThoseThatWait)

add_scenarios(light SHAPES 1:1:1 3:1:1 5:2:2 SCENARIOS RandomPrograms.AgreeWithTheModel)
add_scenarios(heavy SHAPES 8:4:3 SCENARIOS RandomPrograms.AgreeWithTheModel)
# They start last. Beside the simulators, each of their many short waits costs a whole time slice.
set_tests_properties(cluster.RandomPrograms.AgreeWithTheModel/5_on_2_in_2_hops
                     cluster.RandomPrograms.AgreeWithTheModel/8_on_4_in_3_hops
                     PROPERTIES COST -1 TIMEOUT 1200)
add_scenarios(light SHAPES 3:1:1 SCENARIOS RandomPrograms.APlantedErrorIsFound)

set(differences InOrderApplyNothing InKindOrType InSize InTheSourceOfAGather InNumber
  InNumberAfterOthersHaveComeAndGone InTheOrderOfLikeOnesApplyNothing InNeitherTypesNorLabelAreRefused
  AfterOneProcessHasDestroyedOneNobodyIsDone OnlyInHandlersOrInWhenOneIsDestroyedIsNoMisuse)
list(TRANSFORM differences PREPEND DifferingContainers.)
add_scenarios(light SHAPES 2:1:1 7:3:3 SCENARIOS ${differences})

add_scenarios(light SHAPES 1:1:1 3:1:1 5:2:2 SCENARIOS
  Handlers.NoSendOvertakesOneForWhichTheProgramWaits
  Handlers.NoItemOfAnySizeOvertakesOrCutsIntoOneForWhichTheProgramWaits
  Handlers.WithoutACapOverflowMemoryGrowsAndKeepsTheOrder
  Handlers.WithoutACapAGatherTakesValuesOfAnySize)
add_scenarios(light SHAPES 1:1:1 4:4:1 5:2:2 SCENARIOS
  OverflowStop.APipelineIsNoCircleWithLargeCallsEither)
add_scenarios(heavy SHAPES 1:1:1 3:1:1 SCENARIOS
  OverflowStop.AStageThatOnlyLeadsIntoACircleKeepsHalfItsCapFree)
add_scenarios(heavy SHAPES 5:2:2 SCENARIOS OverflowStop.AHopThatTakesItsTimeIsNoCircle)
add_scenarios(light SHAPES 1:1:1 SCENARIOS
  OverflowStop.LargeCallsStillTakeTurnsIfTwoPrecautionsMakeACircle
  OverflowStop.BothPrecautionsAreLiftedWhenACapIsNearlyFull)
add_scenarios(light SHAPES 9:3:3 SCENARIOS OverflowStop.AQueueForAHallIsNoCircle)
add_scenarios(light SHAPES 4:1:1 SCENARIOS OverflowStop.APipelineIsNoCircleInAnyOrderOfItsMailboxes
  OverflowStop.LargeCallsOfSeveralHandlersTakeTurnsAtAnEarlierMailbox)
add_scenarios(light SHAPES 5:1:1 5:2:2 SCENARIOS OverflowStop.APauseOnlyDelaysUnderACap
  OverflowStop.ACircleMayFillNearlyAllOfItsCap OverflowStop.ACircleThatOutgrowsItsCapFailsAndDoesNotHang)
add_scenarios(heavy SHAPES 5:5:1 SCENARIOS
  OverflowStop.AHandlerThatSendsToItsOwnProcessWaitsForNoBystander
  OverflowStop.AWalkThatWaitsForAPausedTargetHoldsBackItsSenders
  OverflowStop.AlsoUnderACapThatIsSmallerThanABatch
  OverflowStop.AWalkThatPollsForAPausedProcessHoldsBackItsSenders
  OverflowStop.AWalkThatPollsForItsSendersGetsAllOfItsCapAndNoMore
  OverflowStop.HelpersOfAPausedHotOwnerHoldBackItsSenders
  OverflowStop.ACircleIsFoundFromTheTurnOfAnyContainer
  OverflowStop.ACircleWaitsForNoBystander
  OverflowStop.APauseTakesBoundedMemoryWithoutACap
  OverflowStop.APauseAfterACircleStillLeavesHalfTheCapForOneCall)
add_scenarios(light SHAPES 5:2:2 7:3:3 7:3:3:lanes SCENARIOS
  OverflowStop.CirclesThroughEveryHopAndTwoMailboxesEndInOverflow
  OverflowStop.CirclesOfItemsThatNeedAHallEndInOverflow
  OverflowStop.ATargetThatWaitsInABarrierForTheHandlerIsPartOfACircle)
add_scenarios(light SHAPES 3:2:1 SCENARIOS
  BeyondTheCap.OneCallMaySendAnyAmountInOrderAndWithinTheBound
  BeyondTheCap.ACircleThatEndsIsDone
  BeyondTheCap.LargeCallsInTwoMailboxesFeedLaterOnes
  BeyondTheCap.APauseOnlyDelaysSeveralHandlersOfALaterMailbox
  BeyondTheCap.AWalkMaySendItsOwnPartAnyAmount
  BeyondTheCap.UpdatesWaitForATargetInAPlainEpoch
  BeyondTheCap.MessagesWaitForAWalkInTheFile
  BoundedMemory.MessagesThatWaitForAWalkKeepTheirKeysAndOrder
  BoundedMemory.AWalkThatWaitsForAPausedTargetHoldsBackMessages)
add_scenarios(heavy SHAPES 1:1:1 SCENARIOS
  BoundedMemory.MessagesWaitInNoBuffer
  BoundedMemory.ChangesThatAreGivenUpTakeNoMemory
  BoundedMemory.ALongListOfWideElementsGrowsInPlace
  BoundedMemory.SoDoesOneThatNoBatchBeginsWith)
add_scenarios(heavy SHAPES 3:3:1 SCENARIOS BoundedMemory.RestoredListsLeaveNoCopyInTheHeap)
# Heavy, since a sanitizer ends a process whose allocation fails.
add_scenarios(heavy SHAPES 3:1:1 SCENARIOS Handlers.WhenMemoryRunsOutThePhaseFailsEverywhere
  RefusedMemory.InACollective RefusedMemory.InACombiner RefusedMemory.InAThreadHandle
  RefusedMemory.InOverflowMemory UncaughtRefusal.OfATableThatGrowsIsReturnedAsALoss)
add_scenarios(light SHAPES 3:1:1 SCENARIOS UncaughtRefusal.InACommitIsReturnedAsALoss
  UncaughtRefusal.BetweenEpochsPassesThroughAndLeavesTheJobSound)
# The launcher does not count the exit code of a process that was lost.
set_tests_properties(cluster.UncaughtRefusal.OfATableThatGrowsIsReturnedAsALoss/3_on_1_in_1_hops
                     cluster.UncaughtRefusal.InACommitIsReturnedAsALoss/3_on_1_in_1_hops
                     PROPERTIES FAIL_REGULAR_EXPRESSION "atal failure|died of signal")

add_scenarios(light SHAPES 3:1:1 SCENARIOS
  BesideAPhase.AnEpochRunsNoHandler
  BesideAPhase.ASlowTargetIsWaitedFor
  BesideAPhase.ATargetThatPollsHoldsItsSenderBack
  BesideAPhase.ATargetThatWaitsForASlowProcessHoldsItsSenderBack
  BesideAPhase.ATargetThatWaitsForItsSenderTakesAll
  BesideAPhase.ATargetThatPollsUntilItsSenderIsThroughTakesAll
  BesideAPhase.ATargetThatPollsAddsUpWhatComesForItsCounters
  BesideAPhase.ATargetThatPollsMergesMinimaAssignmentsAndASetsChanges
  BesideAPhase.AnEpochThatNeverStandsStillHoldsUpNoUpdate)
add_scenarios(light SHAPES 3:1:1 7:3:3 SCENARIOS
  BesideAPhase.AStreamMayFeedAContainer
  BesideAPhase.UpdatesWaitInOrderAndUnappliedForATargetInAnEpoch
  BesideAPhase.AGatherIsAnsweredAfterAnEpoch
  BesideAPhase.ItemsThatMustAskForRoomGetItFromATargetInAnEpoch
  BesideAPhase.AConveyorMayBeMadeInIt)

# These mostly sleep.
function(add_standstill scenario nodes)
  add_test(NAME cluster.Standstill.${scenario}
    COMMAND ${CMAKE_COMMAND} -E env RELAY_TIMEOUT_S=4 RELAY_HOPS=1
    ${bin}/relay run -n 4 --emulate-nodes ${nodes} ${bin}/cluster-client Standstill.${scenario})
  set_tests_properties(cluster.Standstill.${scenario} PROPERTIES TIMEOUT 300 LABELS cluster
                       PROCESSORS 1)
endfunction()
foreach(scenario AnExtraConveyorBeforeAFinish ABarrierBeforeAFinishOfOneThatHasHelpers
    AFinishInsideAnEpochThatLoopsAwait NotWhileOneSpinsUntilAClockRunsOut
    NotWhileOneComputesBetweenItsAdvances NotWhileAnotherThreadComputes NotWhileOneIsAway)
  add_standstill(${scenario} 2)
endforeach()
add_standstill(MoreThanACapForATargetInAConstructor 1)
add_standstill(MoreThanACapForATargetOnAnotherNode 2)
add_cluster_test(Standstill.NotWhileACutKeepsAMailboxOfLargeItemsFromEnding waiting
  ${bin}/relay run -n 2 --emulate-nodes 2 --timeout 60
  ${bin}/cluster-client Standstill.NotWhileACutKeepsAMailboxOfLargeItemsFromEnding)

# On one hop, room appears while the sender rests. On more, it may have to forward to itself first.
add_scenarios(light SHAPES 2:1:1 SCENARIOS Handlers.NoSendOvertakesOverflowMemoryWhenRoomAppears)

set(loss_scenarios Array HashMap Lists CombinerThatAbsorbsEverything Gather LargeItems
  EndlessWalkDuringTheFinish)
list(TRANSFORM loss_scenarios PREPEND UpdatesLoss.)
add_scenarios(light SHAPES 3:1:1 SCENARIOS ${loss_scenarios})
add_scenarios(heavy SHAPES 6:6:2 12:4:3 SCENARIOS ${loss_scenarios})

foreach(example updates-histogram updates-gather)
  add_cluster_test(example.${example} light ${bin}/relay run -n 6 --emulate-nodes 3 ${bin}/${example})
endforeach()

add_scenarios(light SHAPES 3:1:1 5:2:2 SCENARIOS
  SizedItems.ArriveWholeAtEverySizeOfAFewCells
  Reuse.EachContainerIsExactAndCountsOnlyItsOwn
  Reuse.ASpareIsTakenWithoutWaitingOrFreedInTheEnd
  Reuse.OneProcessMayChangeTheOptionsThatAreItsOwn
  Reuse.DifferentContainersAreMisuseAndApplyNothing
  Reuse.ALossBesideASpareFailsTheNextPhase)

add_library(die-at-a-line MODULE die_at_a_line.cpp)
target_link_libraries(die-at-a-line PRIVATE ${CMAKE_DL_LIBS})
add_python_test(cluster.example.graphs graphs_test.py TIMEOUT 300 LABELS cluster PROCESSORS 4
                ENVIRONMENT DIE_AT_A_LINE=$<TARGET_FILE:die-at-a-line>)
# It checks the result of every call.
add_cluster_test(bench.containers heavy
  ${bin}/relay run -n 3 --emulate-nodes 2 ${bin}/relay-containers --items 200 --runs 1 --rounds 2)

add_python_test(cluster.old_calls old_calls_test.py TIMEOUT 300 LABELS cluster PROCESSORS 1
                ENVIRONMENT CXX=${CMAKE_CXX_COMPILER}
                            RELAY_INCLUDES=${PROJECT_SOURCE_DIR}/include:${PROJECT_BINARY_DIR}/include)
