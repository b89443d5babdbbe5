# The Spin models of an epoch's end and of a regroup. They need spin and gcc.
function(add_model_test name)
  add_test(NAME model.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${ARGN})
  set_tests_properties(model.${name} PROPERTIES LABELS model TIMEOUT 900)
endfunction()

# The states multiply, so each search spends them on one thing.
set(items epoch -DPUSHES=3 -DFAULTS=0 -DBALLOTS=1)
set(one_fault epoch -DPUSHES=0 -DFAULTS=1 -DBALLOTS=1)
set(two_faults epoch -DPUSHES=0 -DFAULTS=2 -DBALLOTS=1)
set(regroup regroup -DBALLOTS=2)

add_model_test(flat_tree_with_more_items ${items})
add_model_test(chain_with_more_items ${items} -DCHAIN)
add_model_test(flat_tree_with_two_faults ${two_faults})
add_model_test(chain_with_two_faults ${two_faults} -DCHAIN)
add_model_test(chain_with_an_item_and_a_fault epoch -DPUSHES=1 -DFAULTS=1 -DBALLOTS=1 -DCHAIN)
add_model_test(chain_with_rival_ballots epoch -DPUSHES=0 -DFAULTS=1 -DBALLOTS=2 -DCHAIN)
add_model_test(invited_chain_with_a_fault ${one_fault} -DCHAIN -DINVITED)
add_model_test(regroup ${regroup})

# Each planted bug must break the promise that it is aimed at.
function(add_model_bug name promise)
  string(TOUPPER ${name} macro)
  add_model_test(catches_${name} ${ARGN} -DBUG_${macro})
  set_tests_properties(model.catches_${name} PROPERTIES
                       PASS_REGULAR_EXPRESSION "assertion violated ${promise}_holds")
endfunction()

add_model_bug(one_wave P3 ${items})
add_model_bug(items_unnoted P3 ${items})
add_model_bug(no_early_vote P6 ${one_fault} -DCHAIN)
add_model_bug(silence_is_loss P4 ${one_fault})
foreach(bug no_wait_in_doubt no_wait_across_a_dead_link flag_before_row rows_before_flag)
  add_model_bug(${bug} P6 ${one_fault})
endforeach()
add_model_bug(leavers_done_forgotten P6 ${two_faults})
add_model_bug(contradicted_agent_stays P6 ${two_faults})
foreach(bug any_half leavers_promise_ignored leavers_value_ignored)
  add_model_bug(${bug} one_decision ${regroup})
endforeach()
