# The simulator of committed state. Its models define Job and ConveyorBase, so the linker takes
# neither from the library, nor anything below them. A member that they lack is a duplicate symbol.
file(GLOB state_sim_sources CONFIGURE_DEPENDS *.cpp)
add_executable(relay-state-sim ${state_sim_sources} ${PROJECT_SOURCE_DIR}/tools/chaos/client/phases.cpp)
target_link_libraries(relay-state-sim PRIVATE chaos_checker relay_internals)
target_link_options(relay-state-sim PRIVATE
                    LINKER:--wrap=write,--wrap=fsync,--wrap=rename,--wrap=link,--wrap=mkdir,--wrap=opendir
                    LINKER:--wrap=_ZNSt13random_device9_M_getvalEv
                    LINKER:--wrap=_ZNSt6chrono3_V212steady_clock3nowEv)

function(add_state_sim_test name)
  add_test(NAME sim.state.${name} COMMAND relay-state-sim ${ARGN})
  set_tests_properties(sim.state.${name} PROPERTIES LABELS "sim;state" TIMEOUT 900)
endfunction()

add_state_sim_test(fixed_seeds --seed 1 --runs 1000)
add_state_sim_test(more_seeds --seed 1000001 --runs 500)
add_state_sim_test(fresh_seeds --runs 500)
set_tests_properties(sim.state.fresh_seeds PROPERTIES LABELS campaign)
foreach(kind node-crash cut job-killed power-cut disk-error)
  add_state_sim_test(${kind}_at_every_step --small --seed 1 --runs 4 --at-every-step ${kind})
endforeach()

add_state_sim_test(leavers --leavers --seed 1 --runs 1000)
add_state_sim_test(leaver_outlasts_five_faults --leavers --seed 1726405477 --runs 1)
add_state_sim_test(leavers_on_fresh_seeds --leavers --runs 300)
foreach(kind crash node-crash cut notice)
  add_state_sim_test(leavers_and_${kind}_at_every_step --leavers --small --seed 1 --runs 4
                     --at-every-step ${kind})
endforeach()

add_state_sim_test(leavers_at_commits --leavers --at-commits --seed 1 --runs 300)
add_state_sim_test(leavers_at_commits_with_parity --leavers --at-commits --parity --seed 1 --runs 60)
add_state_sim_test(leavers_at_commits_with_chains --leavers --at-commits --parity --chains --seed 1 --runs 10)

add_state_sim_test(parity --parity --seed 1 --runs 300)
add_state_sim_test(parity_and_leavers --parity --leavers --seed 1001 --runs 150)
add_state_sim_test(wide_parity --parity --wide --seed 1 --runs 6)
add_state_sim_test(parity_and_node-crash_at_every_step --parity --small --seed 1 --runs 1
                   --at-every-step node-crash)

add_state_sim_test(chains --chains --seed 1 --runs 100)
add_state_sim_test(chains_with_parity_and_leavers --chains --parity --leavers --seed 1 --runs 20)
add_state_sim_test(later_containers --chains --later --parity --leavers --seed 1 --runs 15)

# Seed 38 has a loss in a resumable phase.
set(refusals --small --refuse-each-allocation)
add_state_sim_test(no_memory ${refusals} --seed 38)
add_state_sim_test(no_memory_and_a_loss ${refusals} --seed 38 --outrun)
add_state_sim_test(no_memory_with_directory ${refusals} --seed 2 --directory)
add_state_sim_test(no_memory_with_directory_and_a_loss ${refusals} --seed 2 --directory --outrun)

# These spoil only epochs that fail, and no commit may have anything of those.
foreach(plant gap repeat)
  add_state_sim_test(outlives_${plant} --seed 1 --runs 600 --plant ${plant})
endforeach()

# Each planted bug must be caught, and by the rule whose business it is.
function(add_planted_state_bug plant finding)
  add_state_sim_test(catches_${plant} --seed 1 --runs 150 --plant ${plant} ${ARGN})
  set_tests_properties(sim.state.catches_${plant} PROPERTIES PASS_REGULAR_EXPRESSION "${finding}")
endfunction()

add_planted_state_bug(early-done "wrong contents")
add_planted_state_bug(slice-twice "each slice is in the state once")
add_planted_state_bug(slice-never "each slice is in the state once")
add_planted_state_bug(forgotten-copies "undid a commit")
add_planted_state_bug(false-nodes "is gone[^\n]*the faults do not explain")
add_planted_state_bug(no-hand-over "is gone[^\n]*the faults do not explain" --leavers)
add_planted_state_bug(no-catch-up "is gone[^\n]*the faults do not explain" --leavers)
add_planted_state_bug(unsynced-files "is damaged[^\n]*the faults do not explain")
add_planted_state_bug(unsynced-folders "undid a commit")
