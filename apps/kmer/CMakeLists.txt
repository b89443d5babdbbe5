# zlib is linked statically where possible, so that the program can be copied to bare hosts.
find_path(ZLIB_INCLUDE_DIR zlib.h REQUIRED)
find_library(ZLIB_ARCHIVE NAMES libz.a z REQUIRED)

file(GLOB_RECURSE kmer_sources CONFIGURE_DEPENDS *.cpp)
add_executable(relay-kmer ${kmer_sources})
target_include_directories(relay-kmer PRIVATE ${CMAKE_CURRENT_SOURCE_DIR} ${ZLIB_INCLUDE_DIR}
                                              ${XXHASH_INCLUDE_DIR})
target_link_libraries(relay-kmer PRIVATE relay_program ${ZLIB_ARCHIVE})
set_source_files_properties(settings.cpp PROPERTIES
                            COMPILE_DEFINITIONS RELAY_VERSION="${PROJECT_VERSION}")
# For system/memory_gate.cpp.
target_link_options(relay-kmer PRIVATE LINKER:--wrap=_Znwm,--wrap=_ZN5relay6detail14map_huge_pagesEm)
