# Warnings and sanitizers for everything in this project. Nothing here reaches a user's targets.
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)
if(RELAY_WARNINGS_AS_ERRORS)
  add_compile_options(-Werror)
endif()

# GCC 12 reports overlaps and overflows inside std::string and std::vector that do not exist.
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  add_compile_options(-Wno-restrict -Wno-stringop-overflow -Wno-maybe-uninitialized)
endif()

if(RELAY_SANITIZE)
  add_compile_options(-fsanitize=${RELAY_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${RELAY_SANITIZE})
endif()

# For the folders of libraries: see src/os/lasting.hpp.
macro(forbid_exit_time_destructors)
  add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,Clang>:-Wexit-time-destructors>)
endmacro()
