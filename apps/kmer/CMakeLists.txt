# zlib is linked statically where possible, so that a program without the optional libraries below
# can be copied to bare hosts.
find_path(ZLIB_INCLUDE_DIR zlib.h REQUIRED)
find_library(ZLIB_ARCHIVE NAMES libz.a z REQUIRED)

set(htslib_sources input/alignments.cpp input/bam_split.cpp input/binary_records.cpp
                   input/cram_reference.cpp input/reference_files.cpp input/sam_records.cpp)
file(GLOB_RECURSE kmer_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(REMOVE_ITEM kmer_sources ${htslib_sources} input/unpacker.cpp)
add_executable(relay-kmer ${kmer_sources})
target_include_directories(relay-kmer PRIVATE ${CMAKE_CURRENT_SOURCE_DIR} ${ZLIB_INCLUDE_DIR}
                                              ${XXHASH_INCLUDE_DIR})
target_link_libraries(relay-kmer PRIVATE relay_program ${ZLIB_ARCHIVE})
set_source_files_properties(settings.cpp PROPERTIES
                            COMPILE_DEFINITIONS RELAY_VERSION="${PROJECT_VERSION}")
# GCC would join the words of a k-mer into vectors by way of the stack, where the loads then stall.
set_source_files_properties(count/by_super_kmers.cpp PROPERTIES COMPILE_OPTIONS
                            $<$<CXX_COMPILER_ID:GNU>:-fno-tree-slp-vectorize>)
# For system/memory_gate.cpp.
target_link_options(relay-kmer PRIVATE LINKER:--wrap=_Znwm,--wrap=_ZN5relay6detail14map_huge_pagesEm)

# Each is used if it is found, unless -DRELAY_KMER_WITH_<NAME>=OFF.
function(use_if_found name header library purpose)
  option(RELAY_KMER_WITH_${name} "Use it in relay-kmer, if it is found, for ${purpose}" ON)
  find_path(${name}_INCLUDE_DIR ${header})
  find_library(${name}_LIBRARY ${library})
  if(RELAY_KMER_WITH_${name} AND ${name}_INCLUDE_DIR AND ${name}_LIBRARY)
    target_sources(relay-kmer PRIVATE ${ARGN})
    target_include_directories(relay-kmer SYSTEM PRIVATE ${${name}_INCLUDE_DIR})
    target_link_libraries(relay-kmer PRIVATE ${${name}_LIBRARY})
    target_compile_definitions(relay-kmer PRIVATE KMER_HAS_${name}=1)
  else()
    message(STATUS "relay-kmer is built without lib${library}, and so without ${purpose}")
    target_compile_definitions(relay-kmer PRIVATE KMER_HAS_${name}=0)
  endif()
endfunction()

use_if_found(HTSLIB htslib/sam.h hts "SAM, BAM and CRAM" ${htslib_sources})
use_if_found(LIBARCHIVE archive.h archive "zstd, xz, bzip2 and lz4" input/unpacker.cpp)
use_if_found(ISAL isa-l/igzip_lib.h isal "faster gzip")
