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

if(TARGET relay_python)
  find_package(Python REQUIRED COMPONENTS Interpreter)
  function(add_known_bug_of_python number name)
    add_known_bug(${number} ${name} ${Python_EXECUTABLE}
      ${CMAKE_CURRENT_SOURCE_DIR}/containers/${name}.py)
  endfunction()
  add_known_bug_of_python(38 stream_into_counters)
  add_known_bug_of_python(56 extra_container_before_an_epoch)
  add_known_bug_of_python(95 break_out_of_a_wrapped_stream)
endif()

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
