# The yardsticks of bench/, and the scripts that run them in turn with relay-bench.
function(add_yardstick_test name script)
  add_python_test(yardsticks.${name} ${script} ARGS ${name}
                  LABELS yardsticks TIMEOUT 300 PROCESSORS 4)
endfunction()

add_yardstick_test(RawTcp yardsticks_test.py)
add_yardstick_test(Compare yardsticks_test.py)
if(RELAY_BUILD_MPI_YARDSTICKS)
  add_yardstick_test(Mpi yardsticks_test.py)
endif()
add_yardstick_test(Scale scale_test.py)
add_yardstick_test(Phase phase_test.py)
if(TARGET yardstick-phase)
  add_yardstick_test(PhaseOnMpi phase_test.py)
endif()
