# The Spin model of the endgame and the failure verdict. It needs spin and gcc.
function(add_model_test name)
  add_test(NAME model.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${ARGN})
  set_tests_properties(model.${name} PROPERTIES LABELS model TIMEOUT 900)
endfunction()

add_model_test(flat_tree)
add_model_test(chain -DCHAIN)
add_model_test(flat_tree_with_more_items -DNO_FAULTS)
add_model_test(chain_with_more_items -DCHAIN -DNO_FAULTS)

# Each planted bug must break the promise that it is aimed at.
function(add_model_bug name macro promise)
  add_model_test(catches_${name} -D${macro} ${ARGN})
  set_tests_properties(model.catches_${name} PROPERTIES
                       PASS_REGULAR_EXPRESSION "assertion violated ${promise}_holds")
endfunction()

add_model_bug(done_after_one_wave BUG_ONE_WAVE P3 -DNO_FAULTS)
add_model_bug(silence_taken_for_loss BUG_SILENCE_IS_LOSS P4)
add_model_bug(failing_while_in_doubt BUG_NO_WAIT_IN_DOUBT P6)
