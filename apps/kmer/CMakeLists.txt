# zlib is linked statically where possible, so that a program without the optional libraries below
# can be copied to bare hosts.
find_path(ZLIB_INCLUDE_DIR zlib.h REQUIRED)
find_library(ZLIB_ARCHIVE NAMES libz.a z REQUIRED)

set(htslib_sources input/alignments.cpp input/bam_split.cpp input/binary_records.cpp
                   input/cram_reference.cpp input/reference_files.cpp input/sam_records.cpp)
set(unpacker_sources input/frames.cpp input/unpacker.cpp)
file(GLOB_RECURSE kmer_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(REMOVE_ITEM kmer_sources ${htslib_sources} ${unpacker_sources})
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
function(use_if_found name headers libraries purpose)
  option(RELAY_KMER_WITH_${name} "Use it in relay-kmer, if it is found, for ${purpose}" ON)
  foreach(header library IN ZIP_LISTS headers libraries)
    string(TOUPPER ${library} prefix)
    if(NOT found_libraries)
      set(prefix ${name})
    endif()
    find_path(${prefix}_INCLUDE_DIR ${header})
    find_library(${prefix}_LIBRARY ${library})
    list(APPEND found_folders ${${prefix}_INCLUDE_DIR})
    list(APPEND found_libraries ${${prefix}_LIBRARY})
  endforeach()
  if(RELAY_KMER_WITH_${name} AND NOT "${found_folders};${found_libraries}" MATCHES "-NOTFOUND")
    target_sources(relay-kmer PRIVATE ${ARGN})
    target_include_directories(relay-kmer SYSTEM PRIVATE ${found_folders})
    target_link_libraries(relay-kmer PRIVATE ${found_libraries})
    target_compile_definitions(relay-kmer PRIVATE KMER_HAS_${name}=1)
  else()
    list(JOIN libraries ", lib" names)
    message(STATUS "relay-kmer is built without lib${names}, and so without ${purpose}")
    target_compile_definitions(relay-kmer PRIVATE KMER_HAS_${name}=0)
  endif()
endfunction()

use_if_found(HTSLIB htslib/sam.h hts "SAM, BAM and CRAM" ${htslib_sources})
use_if_found(LIBARCHIVE "archive.h;zstd.h;lz4frame.h" "archive;zstd;lz4" "zstd, xz, bzip2 and lz4"
             ${unpacker_sources})
use_if_found(ISAL isa-l/igzip_lib.h isal "faster gzip")
