# relay.h and convey.h, used from strict C99 by real processes.
set(bin ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

function(add_c_test name)
  add_test(NAME c.${name} COMMAND ${ARGN})
  set_tests_properties(c.${name} PROPERTIES TIMEOUT 300 LABELS "c;sanitize" PROCESSORS 4)
endfunction()

foreach(example c-histogram convey-gather)
  add_c_test(${example} ${bin}/relay run -n 6 --emulate-nodes 2 ${bin}/${example})
endforeach()
