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

add_known_bug_script(258 kmer/cut_plain_fasta.sh)
add_known_bug_script(1124 kmer/late_input_of_another_rank.sh)
add_known_bug_script(1129 kmer/short_unitigs_need_more_memory.sh)
add_known_bug_script(45 hosts/crowd_stalls_conveyors.sh)
add_known_bug_script(58 launcher/agent_dies_on_one_host.sh)
add_known_bug_script(58 launcher/agent_dies_with_its_starter.sh)
add_known_bug_script(1302 launcher/awaited_hosts_outvote_the_job.sh)
add_known_bug_script(63 launcher/replaced_node_drops_its_vote.sh)
add_known_bug_script(64 hosts/unseen_cuts_on_an_old_kernel.sh)
add_known_bug_script(65 hosts/many_agents_told_late.sh)
add_known_bug_script(68 hosts/full_queue_ends_a_link.sh)
add_known_bug_script(69 hosts/paused_host_reset.sh)
add_known_bug_script(70 hosts/forged_acknowledgements.sh)
add_known_bug_script(73 hosts/deaf_link_told_late.sh)
add_known_bug_script(76 hosts/unmade_link_to_a_paused_launcher.sh)
add_known_bug_script(77 hosts/caller_dies_under_paused_launcher.sh)
add_known_bug_script(77 hosts/crash_under_paused_launcher.sh)
add_known_bug_script(78 routes/bystander_holds_item.sh)
add_known_bug_script(112 hosts/deaf_link_beside_cuts_told_late.sh)
add_known_bug_script(300 launcher/rank_misses_the_first_sample.sh)
add_known_bug_script(142 hosts/dead_link_after_waking.sh)
add_known_bug_script(136 launcher/late_monitor_fails_the_job.sh)
add_known_bug_script(142 hosts/only_empty_packets.sh)
add_known_bug_script(163 hosts/congestion_breaks_a_link.sh)
add_known_bug_script(185 hosts/crash_beside_paused_launcher.sh)
add_known_bug_script(189 routes/flush_beyond_the_credit.sh)
add_known_bug_script(190 hosts/cut_just_under_the_timeout.sh)
add_known_bug_script(200 hosts/short_cuts_name_a_crowded_host.sh)
add_known_bug_script(268 hosts/lost_retry_at_a_shrunk_window.sh)
add_known_bug_script(352 hosts/heavy_loss_names_a_host.sh)
add_known_bug_script(1340 hosts/evicted_host_misses_the_farewell.sh)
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
  add_known_bug_of_python(192 progress_between_phases)

  function(add_known_bug_with_python number name)
    add_known_bug(${number} ${name} ${CMAKE_CURRENT_SOURCE_DIR}/launcher/${name}.sh
      ${Python_EXECUTABLE})
  endfunction()
  add_known_bug_with_python(1030 other_input_gets_the_commit)
  add_known_bug_with_python(912 container_hides_the_launcher)
  add_known_bug_with_python(1303 leave_trusts_unfit_heirs)
  add_known_bug_with_python(1106 late_kill_fails_the_job)
  add_known_bug_with_python(1107 inner_recovery_resets_the_limit)
endif()

function(add_known_seed number rule seed)
  add_known_bug(${number} seed_${seed} ${CMAKE_CURRENT_SOURCE_DIR}/seed.sh ${rule} ${bin}/relay-sim
                --seed ${seed} ${ARGN})
endfunction()

add_known_seed(185 P4 218116259 --scale mixed)
add_known_seed(142 P4 7310031224 --scale mixed --departures)
add_known_seed(142 P4 801001257 --scale mixed --timeout 30 --blocked-ports)
add_known_seed(142 P4 1677626766 --scale mixed --timeout 30 --signing all)
add_known_seed(185 P4 1736232578 --scale mixed --timeout 10 --signing all)
add_known_seed(211 P5 2818005986 --scale mixed --timeout 30 --signing all)
add_known_seed(211 Accuracy 4410600461 --scale mixed --timeout 10 --signing all)
add_known_seed(76 P4 2978816353 --scale mixed --timeout 2 --signing all)
