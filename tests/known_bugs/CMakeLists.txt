# A case for each bug that is still open. Each is expected to fail; see README.md.
include(GNUInstallDirs)

function(add_known_bug number name)
  add_python_test(known_bugs.${number}-${name} expect_failure.py ARGS ${number} ${ARGN}
    LABELS known-bugs TIMEOUT 600 PROCESSORS 2
    ENVIRONMENT RELAY_BUILD=${PROJECT_BINARY_DIR} RELAY_LIBDIR=${CMAKE_INSTALL_LIBDIR})
endfunction()

function(add_known_bug_script number script)
  get_filename_component(name ${script} NAME_WE)
  add_known_bug(${number} ${name} ${CMAKE_CURRENT_SOURCE_DIR}/${script})
endfunction()

add_known_bug_script(16 kmer/mapped_write_beside_a_loss.sh)
add_known_bug_script(43 kmer/slow_commit_is_a_pause.sh)
add_known_bug_script(53 kmer/one_allocation_passes_the_limit.sh)
add_known_bug_script(63 hosts/crashed_host_loses_its_vote.sh)
add_known_bug_script(64 hosts/short_cuts_add_up.sh)
add_known_bug_script(66 hosts/woken_agent_delays_verdict.sh)
add_known_bug_script(68 hosts/kernel_gives_up_before_timeout.sh)
add_known_bug_script(69 hosts/paused_host_reset.sh)
add_known_bug_script(71 hosts/status_makes_paused_lost.sh)
add_known_bug_script(72 hosts/big_packets_never_arrive.sh)
add_known_bug_script(73 hosts/one_way_cut_told_late.sh)
add_known_bug_script(73 hosts/deaf_link_told_late.sh)
add_known_bug_script(74 hosts/dead_link_costs_both_ends.sh)
add_known_bug_script(75 hosts/loss_names_healthy_host.sh)
add_known_bug_script(77 hosts/crash_under_paused_launcher.sh)
