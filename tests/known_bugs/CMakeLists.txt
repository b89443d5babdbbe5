# A case for each bug that is still open. Each is expected to fail; see README.md.
include(GNUInstallDirs)

function(add_known_bug number name)
  add_python_test(known_bugs.${number}-${name} expect_failure.py ARGS ${number} ${ARGN}
    LABELS known-bugs TIMEOUT 600 PROCESSORS 1
    ENVIRONMENT RELAY_BUILD=${PROJECT_BINARY_DIR} RELAY_LIBDIR=${CMAKE_INSTALL_LIBDIR})
endfunction()

function(add_known_bug_script number script)
  get_filename_component(name ${script} NAME_WE)
  add_known_bug(${number} ${name} ${CMAKE_CURRENT_SOURCE_DIR}/${script})
endfunction()

add_known_bug_script(1129 kmer/short_unitigs_need_more_memory.sh)
add_known_bug_script(2869 kmer/qualities_that_pass_for_records.sh)
add_known_bug_script(2870 kmer/bam_with_long_reads_is_not_shared.sh)
add_known_bug_script(45 hosts/crowd_stalls_conveyors.sh)
add_known_bug_script(58 launcher/agent_dies_on_one_host.sh)
add_known_bug_script(58 launcher/agent_dies_with_its_starter.sh)
add_known_bug_script(63 launcher/replaced_node_drops_its_vote.sh)
add_known_bug_script(300 launcher/rank_misses_the_first_sample.sh)
add_known_bug_script(1302 launcher/awaited_hosts_outvote_the_job.sh)
add_known_bug_script(65 hosts/many_agents_told_late.sh)
add_known_bug_script(69 hosts/paused_host_reset.sh)
add_known_bug_script(70 hosts/forged_acknowledgements.sh)
add_known_bug_script(1600 hosts/pause_limit_beside_cuts.sh)
add_known_bug_script(76 hosts/unmade_link_to_a_paused_launcher.sh)
add_known_bug_script(77 hosts/caller_dies_under_paused_launcher.sh)
add_known_bug_script(77 hosts/crash_after_early_votes.sh)
add_known_bug_script(77 hosts/crash_under_paused_launcher.sh)
add_known_bug_script(78 routes/bystander_holds_item.sh)
add_known_bug_script(142 hosts/dead_link_after_waking.sh)
add_known_bug_script(136 launcher/late_monitor_fails_the_job.sh)
add_known_bug_script(142 hosts/only_empty_packets.sh)
add_known_bug_script(163 hosts/congestion_breaks_a_link.sh)
add_known_bug_script(1771 hosts/only_a_paused_host_reaches_it.sh)
add_known_bug_script(185 hosts/crash_beside_paused_launcher.sh)
add_known_bug_script(189 routes/flush_beyond_the_credit.sh)
add_known_bug_script(190 hosts/cut_just_under_the_timeout.sh)
add_known_bug_script(190 hosts/cut_beside_full_queues.sh)
add_known_bug_script(352 hosts/heavy_loss_names_a_host.sh)
add_known_bug_script(1340 hosts/evicted_host_misses_the_farewell.sh)
add_known_bug_script(1342 hosts/starved_short_threads.sh)
add_known_bug_script(2630 state/argument_comes_from_a_later_state.sh)
add_known_bug_script(2638 state/setting_between_runs_is_undone.sh)
add_known_bug_script(2631 state/value_changed_after_a_call_is_lost.sh)
add_known_bug_script(2821 memory/read_after_a_walk_moves_entries.sh)
add_known_bug_script(2717 memory/commit_of_slices_doubles.sh)
add_known_bug_script(2911 hosts/bridge_crashes_as_paths_die.sh)
add_known_bug_script(2912 hosts/evicted_host_keeps_its_spare.sh)
add_known_bug_script(2913 hosts/drain_beside_a_vacant_bridge.sh)
# It needs the machine to itself.
set_tests_properties(known_bugs.65-many_agents_told_late
                     PROPERTIES RUN_SERIAL ON LABELS campaign)

add_known_bug(233 falling_mtu_passes_the_bound env RELAY_BIN=${bin}
              ${CMAKE_CURRENT_SOURCE_DIR}/hosts/falling_mtu_passes_the_bound.sh)

if(TARGET relay_python)
  find_package(Python REQUIRED COMPONENTS Interpreter)
  function(add_known_bug_of_python number name)
    add_known_bug(${number} ${name} ${Python_EXECUTABLE}
      ${CMAKE_CURRENT_SOURCE_DIR}/containers/${name}.py)
  endfunction()
  add_known_bug_of_python(38 finish_inside_a_slow_loop)
  add_known_bug_of_python(56 extra_container_before_a_slow_loop)
  add_known_bug_of_python(169 closed_loop_sets_updates_aside)
  add_known_bug_of_python(169 bystander_slows_the_loop)
  add_known_bug_of_python(171 deadlocks_that_are_not_certain)
  add_known_bug_of_python(1368 one_process_drops_its_updates)

  function(add_known_bug_with_python number path)
    get_filename_component(name ${path} NAME)
    add_known_bug(${number} ${name} ${CMAKE_CURRENT_SOURCE_DIR}/${path}.sh ${Python_EXECUTABLE})
  endfunction()
  add_known_bug_with_python(1303 launcher/leave_trusts_unfit_heirs)
  add_known_bug_with_python(1303 launcher/closed_plugin_is_not_compared)
  add_known_bug_with_python(1106 launcher/late_kill_fails_the_job)
  add_known_bug_with_python(2557 launcher/killed_ranks_workers_fail_the_job)
  add_known_bug_with_python(2638 state/value_is_changed_twice)
  add_known_bug_with_python(2636 state/change_before_the_first_run_is_repeated)
  add_known_bug_with_python(2637 launcher/replacement_mixes_phases)
  add_known_bug_with_python(2634 state/second_run_ends_a_later_stage)
  add_known_bug_with_python(2910 state/inner_state_hides_lost_answers)
  add_known_bug_with_python(2914 launcher/notice_runs_out_during_a_stop)
endif()

function(add_known_seed number rule seed)
  add_known_bug(${number} seed_${seed} ${CMAKE_CURRENT_SOURCE_DIR}/seed.sh ${rule} ${bin}/relay-sim
                --seed ${seed} ${ARGN})
endfunction()

# A rare find's faults, with new delays in each run. So no change of the draws can hide it.
function(add_known_faults number rule seed runs)
  add_known_seed(${number} ${rule} ${seed} --like ${seed} --runs ${runs} ${ARGN})
endfunction()

set(signed --scale mixed --timeout 30 --signing all)
add_known_faults(185 P4 218116259 100 --scale mixed)
add_known_faults(142 P4 3465619013 250 ${signed})
add_known_faults(142 P4 8200033892 150 ${signed})
add_known_faults(142 P4 129689 5 --story faults-beside-a-paused-majority --timeout 30)
add_known_faults(142 P4 4044344462 300 ${signed} --departures --state)
add_known_faults(142 P4 2569617725 5 --story thirds-come-and-go)
add_known_faults(142 P4 584604157942 250 --scale mixed --departures --state --timeout 30)
add_known_faults(142 P4 733641358787 150 --scale mixed --departures --state --timeout 10 --signing mixed
                 --most-to-broadcast 0)
add_known_faults(76 P4 2978816353 120 --scale mixed --timeout 2 --signing all)
add_known_faults(76 P4 1597663745867 100 ${signed} --departures --state)
add_known_faults(211 Accuracy 1005224656 400 --story faults-beside-a-paused-majority --timeout 30
                 --most-thirds 0)
add_known_faults(211 P5 2818005986 1000 ${signed})
# These take hundreds of runs or more to show, so each is one run, which may stay away.
add_known_seed(142 P4 1984 --story paused-host-under-losses --timeout 3)
add_known_seed(142 P4 210 --like 387276048633 ${signed} --departures --state)
add_known_seed(142 P4 13571001830000264 --silent-cuts)

add_known_seed(211 Accuracy 1 --runs 20 --story cut-beside-refused-calls --timeout 10)
add_known_seed(1521 P4 1 --story death-behind-a-second-cut --timeout 30 --most-thirds 0)
add_known_seed(76 P4 1 --runs 20 --story agent-stops-beside-an-unmade-link --timeout 30 --signing all)
add_known_seed(211 Accuracy 2 --runs 20 --story third-dies-before-paused-ends-ask --timeout 30
               --signing all)
# The checkers' excuses.
add_known_seed(69 Accuracy 1 --runs 1500 --story troubled-ballots --deny reset-beside-a-pause
               --most-thirds 0)
add_known_seed(77 P4 40 --scale small --exhaustive --deny exit-under-a-paused-agent)
add_known_seed(185 P4 1 --runs 20 --story dead-link-beside-sleepers --deny paused-majority
               --most-thirds 0)
add_known_seed(1521 P4 2 --runs 10 --story second-silent-host --timeout 30 --deny second-cut)
add_known_seed(142 P4 225 --story troubled-ballots --timeout 30 --deny second-timeout)
add_known_seed(1340 Accuracy 1 --runs 40 --story evicted-behind-a-cut --timeout 30 --deny missed-farewell)
