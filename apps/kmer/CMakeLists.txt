file(GLOB_RECURSE kmer_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
add_executable(relay-kmer ${kmer_sources})
target_include_directories(relay-kmer PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(relay-kmer PRIVATE relay_program Relay::reads Relay::paths
                                         relay_libs_internals relay_internals ${ZLIB_ARCHIVE})
set_source_files_properties(settings.cpp PROPERTIES
                            COMPILE_DEFINITIONS RELAY_VERSION="${PROJECT_VERSION}")
# GCC would join the words of a k-mer into vectors by way of the stack, where the loads then stall.
set_source_files_properties(count/by_super_kmers.cpp PROPERTIES COMPILE_OPTIONS
                            $<$<CXX_COMPILER_ID:GNU>:-fno-tree-slp-vectorize>)
# For system/memory_gate.cpp.
target_link_options(relay-kmer PRIVATE LINKER:--wrap=_Znwm,--wrap=_ZN5relay6detail14map_huge_pagesEm)
