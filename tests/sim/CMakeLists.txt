# The simulator. README.md says how it is built up, and how to replay a seed.
file(GLOB sim_sources CONFIGURE_DEPENDS *.cpp)
add_executable(relay-sim ${sim_sources})
target_link_libraries(relay-sim PRIVATE relay_internals relay_program)

function(add_sim_test name labels)
  add_test(NAME sim.${name} COMMAND relay-sim --threads 2 ${ARGN})
  set_tests_properties(sim.${name} PROPERTIES LABELS "${labels}" PROCESSORS 2 TIMEOUT 900)
endfunction()

add_sim_test(fixed_seeds sim --seed 1 --runs 12000 --scale mixed)
add_sim_test(silent_cuts sim --seed 1 --runs 12000 --scale mixed --silent-cuts)
add_sim_test(batches sim --seed 1 --runs 6000 --scale mixed --batches)
add_sim_test(taken_ports sim --seed 1 --runs 6000 --scale mixed --taken-ports)
add_sim_test(departures sim --seed 1 --runs 2500 --scale mixed --departures)
add_sim_test(departures_with_state sim --seed 1 --runs 2500 --scale mixed --departures --state)
add_sim_test(departures_at_commits sim --seed 1 --runs 1000 --scale mixed --departures --state --at-commits)
foreach(story choices-between-commits only-replacements-are-left)
  add_sim_test(${story} sim --seed 1 --runs 1500 --story ${story} --state)
endforeach()
add_sim_test(catches_forgotten-losses sim
             --seed 1 --runs 300 --story choices-between-commits --state --plant forgotten-losses)
set_tests_properties(sim.catches_forgotten-losses PROPERTIES
                     PASS_REGULAR_EXPRESSION "nodes of the last commit")
add_sim_test(departures_at_default_timeouts sim --seed 1 --runs 800 --scale mixed --departures --timeout 30)
foreach(seed 633932845 633936507 633943871 633954037)
  add_sim_test(farewell_past_the_pause_limit_${seed} sim --seed ${seed} --scale mixed)
endforeach()
add_sim_test(farewell_past_the_pause_limit_on_notice sim --seed 754619598 --scale mixed --departures)
add_sim_test(farewell_past_the_pause_limit_in_a_shortage sim --seed 1533443815 --departures)
add_sim_test(applicant_with_a_dead_link sim --seed 1058366728 --scale mixed --departures)
foreach(seed 754632174 3395683195 754634810)
  add_sim_test(list_of_an_evicted_host_${seed} sim --seed ${seed} --scale mixed --departures)
endforeach()
add_sim_test(eviction_before_a_pause sim --seed 754633297 --scale mixed --departures)
add_sim_test(minority_goes_home_one_by_one sim --seed 754633143 --scale mixed --departures)
add_sim_test(minorities_go_home_one_by_one sim --seed 633945357 --scale mixed)
add_sim_test(minority_goes_home_after_a_cut sim --seed 2183920572 --scale mixed --timeout 10)
add_sim_test(farewell_carries_the_ruling sim --seed 102011667 --scale mixed --departures)
add_sim_test(minority_tells_its_vote sim --seed 103022998 --scale mixed)
add_sim_test(fresh_departures campaign --runs 2000 --departures)
add_sim_test(port_taken_before_the_close sim --seed 2853301259 --scale mixed --taken-ports)
add_sim_test(cut_off_with_no_watch_left sim --seed 3470987877 --scale mixed --taken-ports)
add_sim_test(every_scale sim --seed 1 --runs 2000)
add_sim_test(more_seeds sim --seed 1000001 --runs 3000)
add_sim_test(more_taken_ports sim --seed 2000001 --runs 1000 --taken-ports)
add_sim_test(fresh_seeds campaign --runs 3000)
add_sim_test(fresh_taken_ports campaign --runs 1000 --taken-ports)
add_sim_test(crash_at_every_step sim --seed 1 --runs 300 --scale small --exhaustive)
add_sim_test(agent_faults_at_every_step sim --seed 1 --runs 200 --story ballots --exhaustive)
add_sim_test(floods sim --seed 1 --runs 2000 --scale flood)
add_sim_test(floods_in_batches sim --seed 1 --runs 2000 --scale flood --batches)
add_sim_test(sorted_floods sim --seed 1 --runs 2000 --scale flood --batches --sorted)
add_sim_test(lanes sim --seed 1 --runs 4000 --scale mixed --lanes)
add_sim_test(lanes_in_batches sim --seed 1 --runs 4000 --scale mixed --lanes --batches)
add_sim_test(flooded_lanes sim --seed 1 --runs 2000 --scale flood --lanes --batches --sorted)
add_sim_test(lanes_at_every_step sim --seed 1 --runs 150 --scale small --lanes --exhaustive)
add_sim_test(few_lanes "sim;sanitize" --seed 1 --runs 100 --scale flood --lanes --batches)
add_sim_test(kept_connections sim --seed 1 --runs 3000 --scale mixed --kept-connections)
add_sim_test(large_jobs sim --seed 1 --runs 40 --scale large)
add_sim_test(full_jobs sim --seed 1 --runs 8 --scale full)
add_sim_test(wide_jobs sim --seed 1 --runs 10 --scale wide)
set_tests_properties(sim.wide_jobs PROPERTIES COST 300) # The longest test of all starts first.
add_sim_test(more_wide_jobs campaign --seed 11 --runs 50 --scale wide)
set_tests_properties(sim.more_wide_jobs PROPERTIES TIMEOUT 7200)
add_sim_test(ambushes sim --seed 1 --runs 60 --scale ambush)
add_sim_test(few_seeds "sim;sanitize" --seed 1 --runs 150 --scale mixed)

# Each planted bug must be caught, and by the checker whose business it is.
function(add_planted_bug plant finding)
  add_sim_test(catches_${plant} sim --seed 1 --runs 150 --scale mixed --plant ${plant})
  set_tests_properties(sim.catches_${plant} PROPERTIES PASS_REGULAR_EXPRESSION "${finding}")
endfunction()

add_sim_test(catches_reckless-budget sim --seed 1 --runs 150 --scale mixed --departures --plant reckless-budget)
set_tests_properties(sim.catches_reckless-budget PROPERTIES
                     PASS_REGULAR_EXPRESSION "Accuracy: rank [0-9]+ names rank [0-9]+, which is healthy")
add_sim_test(catches_a_job_that_ends_needlessly sim --seed 1 --runs 150 --scale mixed --departures --plant false-refusal)
set_tests_properties(sim.catches_a_job_that_ends_needlessly PROPERTIES
                     PASS_REGULAR_EXPRESSION "Chosen losses: the job ends")
add_planted_bug(dropped-item "P1: item [^\n]* was dropped")
add_planted_bug(repeated-item "P1: item [^\n]* came twice")
add_planted_bug(reordered-item "P2: item [^\n]* was overtaken")
add_planted_bug(early-done "P3: rank [0-9]+ got done with [1-9]")
add_planted_bug(wrong-list "Accuracy: rank [^\n]* which is healthy")
add_planted_bug(short-list "P4: rank [0-9]+ does not name")
add_planted_bug(split-list "P4: rank [0-9]+ names [^\n]*, but rank")
add_planted_bug(split-outcome "P6: rank [0-9]+ got done and rank [0-9]+ failed")
add_planted_bug(late-news "P4: rank [0-9]+ got the news")
add_planted_bug(no-news "No hang: process [0-9]+ hangs")
add_planted_bug(unlogged-wait "P5: nobody logged a wait")
add_planted_bug(sleeping-kernel "Accuracy: rank [^\n]* which is healthy")
add_planted_bug(forged-close "Accuracy: rank [^\n]* which is healthy")
add_planted_bug(minority-goes-on "Quorum: generation")
add_planted_bug(false-refusal "Quorum: process [0-9]+ was refused")
add_planted_bug(silent-exit "P4: process [0-9]+ is told of a loss in no list")
add_planted_bug(early-farewell "No hang: process [0-9]+ hangs")
add_sim_test(catches_late-farewell sim --seed 1 --runs 20 --story launcher-dies-after-its-ranks-left
             --plant late-farewell)
set_tests_properties(sim.catches_late-farewell PROPERTIES
                     PASS_REGULAR_EXPRESSION "Quorum: agent 0 keeps its vote")

foreach(story dead-link-after-exits crash-hidden-beside-a-sleeper
        crash-hidden-beside-a-dead-link dead-link-beside-sleepers
        dead-link-beside-late-sleepers dead-link-beside-random-sleepers
        dead-link-beside-newcomers two-dead-links-beside-sleepers
        one-way-cut-beside-a-sleeper leaver-without-successors launcher-dies-after-its-ranks-left)
  add_sim_test(${story} sim --seed 1 --runs 500 --story ${story})
endforeach()

add_sim_test(wide-split-heals-at-the-timeout sim
             --seed 1 --runs 300 --story wide-split-heals-at-the-timeout)
add_sim_test(taken-port-beside-a-sleeper sim
             --seed 1 --runs 5000 --story crash-hidden-beside-a-sleeper --taken-ports)

# Few of these runs meet the moment that matters.
foreach(story split-heals-at-the-timeout one-way-split restarted-host-with-taken-ports
        cut-off-with-no-watch-left silent-stranger cut-in-regroup-after-many-crashes)
  add_sim_test(${story} sim --seed 1 --runs 3000 --story ${story})
endforeach()
add_sim_test(troubled-ballots sim --seed 1 --runs 30000 --story troubled-ballots)
add_sim_test(ports-taken-before-the-closes sim
             --seed 1 --runs 30000 --story ports-taken-before-the-closes)

foreach(timeout 2 10 30)
  add_sim_test(timeout_${timeout} sim --seed 1 --runs 4000 --scale mixed --timeout ${timeout})
endforeach()
add_sim_test(the_named_do_not_count sim --seed 633024101 --scale mixed --timeout 10)
add_sim_test(a_leaver_keeps_its_vote sim --seed 121007718 --scale mixed --departures)
foreach(story launcher-returns-to-a-full-job leader-is-cut-off-with-its-succession
        heirs-beside-an-unlisted-loss)
  add_sim_test(${story} sim --seed 1 --runs 100 --story ${story})
endforeach()
add_sim_test(launcher-returns-to-a-full-job_with_state sim
             --seed 1 --runs 100 --story launcher-returns-to-a-full-job --state)
add_sim_test(end-of-a-dead-link-stops-in-its-ballot sim --seed 1 --runs 2000
             --story end-of-a-dead-link-stops-in-its-ballot --timeout 2 --signing all)
add_sim_test(no_farewell_could_make_a_quorum sim --seed 143011764 --scale mixed --departures)
add_sim_test(unannounced_decision sim --seed 8100134648 --scale mixed --timeout 30 --signing all)
add_sim_test(waiting_node_leaves sim --seed 8100277564 --scale mixed --departures --state)
add_sim_test(named_node_leaves sim --seed 27170 --story troubled-ballots)
# Early votes take the place of half the full waves in the runs above, and change that seed's story.
add_sim_test(named_node_leaves_after_full_waves sim
             --seed 27170 --story troubled-ballots --no-early-votes)
add_sim_test(troubled_full_waves sim --seed 1 --runs 15000 --story troubled-ballots --no-early-votes)
add_sim_test(full_waves_at_every_step sim
             --seed 1 --runs 100 --story ballots --exhaustive --no-early-votes)
add_sim_test(faults-in-empty-epochs sim --seed 1 --runs 200 --story faults-in-empty-epochs)
add_sim_test(blocked_ports sim --seed 1 --runs 4000 --scale mixed --blocked-ports)
add_sim_test(long_round_trips sim --seed 1 --runs 2000 --scale mixed --round-trip 0.1)
add_sim_test(doubts_on_a_slow_link sim --seed 88202763 --scale small --round-trip 0.1 --timeout 30)
add_sim_test(doubts_in_slow_ballots sim
             --seed 88100403 --story troubled-ballots --round-trip 0.1 --timeout 30)

foreach(timeout 2 4 10 30)
  add_sim_test(slow_network_${timeout} sim
               --seed 1 --runs 500 --story sound-network --round-trip 0.25 --timeout ${timeout})
endforeach()
foreach(story one-way-firewall crashes-in-a-glitch crashes-beside-a-paused-majority
        pause-after-a-cut minority-comes-back cut-beside-a-slow-agent)
  foreach(timeout 4 30)
    add_sim_test(${story}_${timeout} sim --seed 1 --runs 500 --story ${story} --timeout ${timeout})
  endforeach()
endforeach()
foreach(timeout 4 30)
  foreach(round_trip 0 0.25)
    add_sim_test(cut_heals_in_time_${timeout}_${round_trip} sim --seed 1 --runs 200
                 --story cut-heals-in-time --round-trip ${round_trip} --timeout ${timeout})
  endforeach()
endforeach()
add_sim_test(pause_among_new_calls sim
             --seed 1 --runs 300 --story pause-among-new-calls --round-trip 0.1 --timeout 10)
add_sim_test(pause_limit_beside_a_slow_cut sim
             --seed 1 --runs 300 --story cut-under-a-pause-limit --round-trip 0.25)

add_sim_test(signed sim --seed 1 --runs 3000 --scale mixed --signing all)
add_sim_test(partly_signed sim --seed 1 --runs 2000 --scale mixed --signing mixed --taken-ports)
add_sim_test(farewell_before_signing sim --seed 1128333507 --scale mixed --signing all --timeout 30)
foreach(seed 2410217817 2410248197)
  add_sim_test(full_socket_behind_a_firewall_${seed} sim --seed ${seed})
endforeach()
foreach(timeout 4 30)
  add_sim_test(paused-host-loses-its-connections_${timeout} sim --seed 1 --runs 500
               --story paused-host-loses-its-connections --signing all --timeout ${timeout})
endforeach()
# At this timeout, the usual probes and calls both miss the time that is left.
foreach(signing none all)
  add_sim_test(paused-host-in-a-long-cut_${signing} sim --seed 1 --runs 300
               --story paused-host-in-a-long-cut --signing ${signing} --timeout 28)
endforeach()
add_sim_test(kept_call_is_dropped_too sim
             --seed 1 --runs 200 --story paused-host-loses-its-connections --signing all --timeout 2)
# A tenth of these is no whole number of seconds.
foreach(timeout 11 21)
  foreach(story paused-host-in-a-long-cut cut-heals-in-time)
    add_sim_test(${story}_${timeout} sim
                 --seed 1 --runs 200 --story ${story} --signing all --timeout ${timeout})
  endforeach()
endforeach()
add_sim_test(losses-under-a-pause-limit sim --seed 1 --runs 1000 --story losses-under-a-pause-limit)
foreach(seed 616002485 616017271 626015700)
  add_sim_test(pause_limit_with_full_sockets_${seed} sim --seed ${seed} --scale mixed --timeout 30)
endforeach()
add_sim_test(pause_limit_ends_a_wait sim --seed 70012560 --scale mixed --timeout 10)
add_sim_test(faults-beside-a-paused-majority sim
             --seed 1 --runs 3000 --story faults-beside-a-paused-majority)
add_sim_test(leaver-behind-a-glitch sim --seed 1 --runs 1000 --story leaver-behind-a-glitch)
add_sim_test(hang_up_behind_a_welcome sim --seed 728012107 --scale mixed --timeout 30 --signing all)
add_sim_test(pause_as_a_cut_heals sim --seed 745014369 --scale mixed --timeout 10)
foreach(seed 385370054 385414070 3069912166 611021265)
  add_sim_test(lost_probe_${seed} sim --seed ${seed} --scale mixed --timeout 2)
endforeach()
foreach(seed 366328492 3347563805 634018928)
  add_sim_test(cut_heals_between_tries_${seed} sim --seed ${seed} --scale mixed --timeout 2 --signing all)
endforeach()
add_sim_test(cut_hides_two_probes sim
             --seed 336 --story paused-host-loses-its-connections --signing all --timeout 2)
add_sim_test(paused-host-under-losses sim --seed 1 --runs 200 --story paused-host-under-losses --timeout 3)
add_sim_test(minority_hears_the_decision sim --seed 631013049 --scale mixed --timeout 30)
add_sim_test(whole_list_after_a_freeze sim --seed 2183947415 --scale mixed --timeout 10 --signing none)
add_sim_test(whole_list_of_a_minority sim --seed 3061707999 --scale mixed --timeout 10 --signing none)
add_sim_test(woken_end_of_a_dead_link sim --seed 1736212837 --scale mixed --timeout 10 --signing all)
foreach(seed 2841004153 2841005767)
  add_sim_test(minorities_do_not_wait_${seed} sim --seed ${seed} --scale mixed --timeout 2)
endforeach()
add_sim_test(voter_without_ledgers_10 sim --seed 2856004891 --scale mixed --timeout 10 --signing all)
add_sim_test(voter_without_ledgers_30 sim --seed 2858005684 --scale mixed --timeout 30 --signing all)
add_sim_test(dead_agent_beside_a_stranger sim --seed 807521611 --taken-ports)
foreach(timeout 4 30)
  add_sim_test(launcher-dies-in-a-cut_${timeout} sim
               --seed 1 --runs 300 --story launcher-dies-in-a-cut --timeout ${timeout})
endforeach()
foreach(timeout 10 20)
  add_sim_test(launcher-stops-in-a-cut_${timeout} sim
               --seed 1 --runs 300 --story launcher-stops-in-a-cut --timeout ${timeout})
endforeach()
add_sim_test(second-silent-host sim --seed 1 --runs 150 --story second-silent-host --timeout 30)
add_sim_test(leader-is-lost-before-it-tells-the-succession sim
             --seed 1 --runs 50 --story leader-is-lost-before-it-tells-the-succession)
# The checkers take the half without the lowest agent for a minority.
set_tests_properties(sim.leader-is-lost-before-it-tells-the-succession PROPERTIES
                     PASS_REGULAR_EXPRESSION " 0 broke a promise[^\n]*, 0 refused")
add_sim_test(vote_by_a_detour sim --seed 659482382349 --scale mixed --departures --signing all)
add_sim_test(order-lies-with-a-paused-agent sim --seed 1 --runs 200 --story order-lies-with-a-paused-agent)
add_sim_test(pauses-in-the-ballot-on-a-dead-link sim --seed 1 --runs 2000
             --story pauses-in-the-ballot-on-a-dead-link --timeout 2 --signing all)
add_sim_test(cut-beside-refused-calls sim --seed 1 --runs 200 --story cut-beside-refused-calls --timeout 30)
add_sim_test(eviction-before-failures sim --seed 1 --runs 500 --story eviction-before-failures --state)
add_sim_test(catches_curt-eviction sim
             --seed 1 --runs 20 --story eviction-before-failures --state --plant curt-eviction)
set_tests_properties(sim.catches_curt-eviction PROPERTIES PASS_REGULAR_EXPRESSION "an eviction has cost")
add_sim_test(reset-hides-an-answer sim --seed 1 --runs 200 --story reset-hides-an-answer --timeout 30)
add_sim_test(decision-stops-at-a-dead-link sim --seed 1 --runs 500 --story decision-stops-at-a-dead-link)
add_sim_test(ballot-has-named-the-other-end sim --seed 1 --runs 200 --story ballot-has-named-the-other-end)
add_sim_test(second-silent-host_with_a_leader sim
             --seed 1 --runs 50 --story second-silent-host --timeout 30 --most-to-broadcast 0)

# Reports through a leader: what they cost in large jobs, and every kind of fault in small ones.
add_sim_test(kill-among-200 sim --seed 1 --runs 12 --story kill-among-200 --timeout 30)
add_sim_test(silence-among-100 sim --seed 1 --runs 8 --story silence-among-100 --timeout 30)
add_sim_test(catches_broadcast sim --seed 1 --story kill-among-200 --timeout 30 --most-to-broadcast 200)
set_tests_properties(sim.catches_broadcast PROPERTIES PASS_REGULAR_EXPRESSION "Traffic: 200 agents")
add_sim_test(leaders sim --seed 1 --runs 6000 --scale mixed --most-to-broadcast 0)
add_sim_test(leaders_on_a_slow_network sim
             --seed 1 --runs 1000 --scale mixed --round-trip 0.1 --most-to-broadcast 0)
add_sim_test(leaders_fail_at_every_step sim
             --seed 1 --runs 50 --story ballots --exhaustive --most-to-broadcast 0)
foreach(story troubled-ballots crashes-beside-a-paused-majority split-heals-at-the-timeout)
  add_sim_test(leaders_${story} sim --seed 1 --runs 2000 --story ${story} --most-to-broadcast 0)
endforeach()

# Dead paths and their thirds.
foreach(story thirds-come-and-go every-third-is-paused no-third-reaches-both crash-behind-a-detour)
  add_sim_test(${story}_4 sim --seed 1 --runs 500 --story ${story})
  add_sim_test(${story}_30 sim --seed 1 --runs 150 --story ${story} --timeout 30 --signing all)
endforeach()
add_sim_test(leaver-bridges-for-a-leaver sim --seed 1 --runs 300 --story leaver-bridges-for-a-leaver --state)
add_sim_test(leavers-beside-a-dead-path sim --seed 1 --runs 500 --story leavers-beside-a-dead-path --state)
add_sim_test(the-bridges-must-go sim --seed 1 --runs 300 --story the-bridges-must-go --state)
add_sim_test(the-bridges-lose-their-processes sim --seed 1 --runs 300 --story the-bridges-lose-their-processes)
add_sim_test(the-bridges-are-evicted sim --seed 1 --runs 300 --story the-bridges-are-evicted --state)
add_sim_test(catches_deserting-bridge sim
             --seed 1 --runs 20 --story the-bridges-lose-their-processes --plant deserting-bridge)
set_tests_properties(sim.catches_deserting-bridge PROPERTIES PASS_REGULAR_EXPRESSION "it was the only bridge")
# In these, nobody is refused at all.
set_tests_properties(sim.leaver-bridges-for-a-leaver sim.leavers-beside-a-dead-path
                     sim.the-bridges-must-go sim.the-bridges-lose-their-processes PROPERTIES
                     PASS_REGULAR_EXPRESSION " 0 broke a promise[^\n]*, 0 refused")
add_sim_test(leavers-among-lost-packets sim --seed 1 --runs 1200 --story leavers-among-lost-packets --state)
add_sim_test(short-timeout-beside-a-paused-third sim
             --seed 1 --runs 100 --story short-timeout-beside-a-paused-third --state --timeout 30)
# The checkers excuse any early drop that the job can afford.
set_tests_properties(sim.short-timeout-beside-a-paused-third PROPERTIES
                     PASS_REGULAR_EXPRESSION " 0 broke a promise[^\n]*, 0 failed")
add_sim_test(routes_end_once_their_path_has_healed sim
             --like 16327054321173 --seed 16327054321173 --runs 30 --scale mixed --departures)
add_sim_test(bad-paths-keep-moving sim --seed 1 --runs 10 --story bad-paths-keep-moving)
add_sim_test(stalled_peer_behind_a_detour sim --seed 2569620658 --scale mixed --timeout 30 --signing all)
add_sim_test(reset_in_a_greeting sim --seed 3001628170 --scale mixed)
add_sim_test(few_detours "sim;sanitize" --seed 1 --runs 20 --story thirds-come-and-go)

# A third would bridge most of these dead links, and then no end would have to be chosen.
foreach(story dead-link-after-exits crash-hidden-beside-a-dead-link dead-link-beside-sleepers
        dead-link-beside-late-sleepers dead-link-beside-random-sleepers dead-link-beside-newcomers
        two-dead-links-beside-sleepers decision-stops-at-a-dead-link)
  add_sim_test(${story}_unbridged sim --seed 1 --runs 500 --story ${story} --most-thirds 0)
endforeach()
foreach(story end-of-a-dead-link-stops-in-its-ballot pauses-in-the-ballot-on-a-dead-link)
  add_sim_test(${story}_unbridged sim
               --seed 1 --runs 2000 --story ${story} --timeout 2 --signing all --most-thirds 0)
endforeach()
add_sim_test(ballot-has-named-the-other-end_unbridged sim
             --seed 1 --runs 200 --story ballot-has-named-the-other-end --most-thirds 0)
add_sim_test(decision-lies-with-a-paused-agent sim
             --seed 3700 --runs 1000 --story decision-lies-with-a-paused-agent --most-thirds 0)
add_sim_test(troubled-ballots_unbridged sim --seed 1 --runs 30000 --story troubled-ballots --most-thirds 0)
add_sim_test(silence-among-100_unbridged sim
             --seed 1 --runs 8 --story silence-among-100 --timeout 30 --most-thirds 0)
add_sim_test(applicant_with_a_dead_link_unbridged sim
             --seed 1058366728 --scale mixed --departures --most-thirds 0)
add_sim_test(woken_end_of_a_dead_link_unbridged sim
             --seed 1736212837 --scale mixed --timeout 10 --signing all --most-thirds 0)
add_sim_test(flaky-hosts-among-120_unbridged sim
             --seed 1 --runs 10 --story flaky-hosts-among-120 --most-thirds 0)
add_sim_test(faults-among-40_unbridged sim --seed 1 --runs 200 --story faults-among-40 --most-thirds 0)
add_sim_test(faults-beside-a-paused-majority_unbridged sim
             --seed 1 --runs 3000 --story faults-beside-a-paused-majority --most-thirds 0)
add_sim_test(faults-in-empty-epochs_unbridged sim
             --seed 1 --runs 200 --story faults-in-empty-epochs --most-thirds 0)
add_sim_test(only-replacements-are-left_unbridged sim
             --seed 1 --runs 1500 --story only-replacements-are-left --state --most-thirds 0)
add_sim_test(unbridged sim --seed 1 --runs 4000 --scale mixed --most-thirds 0)

# Dozens of hosts, which take far longer to simulate.
add_sim_test(kill-among-1000 sim --seed 1 --story kill-among-1000 --timeout 30)
add_sim_test(split-among-100 sim --seed 1 --runs 6 --story split-among-100 --timeout 30)
add_sim_test(faults-among-40 sim --seed 1 --runs 200 --story faults-among-40)
foreach(signing none all)
  add_sim_test(loss-beside-paused-watchers_${signing} sim
               --seed 1 --runs 40 --story loss-beside-paused-watchers --timeout 30 --signing ${signing})
endforeach()
add_sim_test(most-die-among-40 sim --seed 1 --runs 20 --story most-die-among-40)
add_sim_test(flaky-hosts-among-120 sim --seed 1 --runs 10 --story flaky-hosts-among-120)
add_subdirectory(state)
