# The libraries that relay-kmer is built on, and that are installed for other programs.
forbid_exit_time_destructors()

# Relay::<name> is librelay-<name>.a. Programs of this project may also include its own headers.
function(add_relay_library name)
  add_library(relay_${name} STATIC ${ARGN})
  add_library(Relay::${name} ALIAS relay_${name})
  set_target_properties(relay_${name} PROPERTIES OUTPUT_NAME relay-${name} EXPORT_NAME ${name}
                        POSITION_INDEPENDENT_CODE ON)
  target_compile_options(relay_${name} PRIVATE -fno-semantic-interposition)
  target_include_directories(relay_${name} PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(relay_${name} PUBLIC relay PRIVATE $<BUILD_INTERFACE:relay_internals>)
endfunction()

file(GLOB paths_sources CONFIGURE_DEPENDS paths/*.cpp)
add_relay_library(paths ${paths_sources})

# zlib is linked statically where possible, so that a program without the optional libraries below
# can be copied to bare hosts.
find_path(ZLIB_INCLUDE_DIR zlib.h REQUIRED)
find_library(ZLIB_ARCHIVE NAMES libz.a z REQUIRED)

set(htslib_sources reads/alignments.cpp reads/bam_split.cpp reads/binary_records.cpp
                   reads/cram_reference.cpp reads/reference_files.cpp reads/sam_records.cpp)
set(unpacker_sources reads/frames.cpp reads/unpacker.cpp)
file(GLOB reads_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} reads/*.cpp)
list(REMOVE_ITEM reads_sources ${htslib_sources} ${unpacker_sources})
add_relay_library(reads ${reads_sources})
target_include_directories(relay_reads PRIVATE ${XXHASH_INCLUDE_DIR})
target_link_libraries(relay_reads PRIVATE $<BUILD_INTERFACE:${ZLIB_ARCHIVE}> $<INSTALL_INTERFACE:z>
                                          $<BUILD_INTERFACE:fmt::fmt-header-only>)
# For relay-reads.pc.
set(reads_link_flags -lz)

# What their own headers need.
add_library(relay_libs_internals INTERFACE)
target_include_directories(relay_libs_internals INTERFACE ${CMAKE_CURRENT_SOURCE_DIR}
                                                          ${ZLIB_INCLUDE_DIR})
target_link_libraries(relay_reads PRIVATE $<BUILD_INTERFACE:relay_libs_internals>)

# Each is used if it is found, unless -DRELAY_KMER_WITH_<NAME>=OFF.
function(use_if_found name headers libraries purpose)
  option(RELAY_KMER_WITH_${name}
         "Use it in relay-kmer and Relay::reads, if it is found, for ${purpose}" ON)
  foreach(header library IN ZIP_LISTS headers libraries)
    string(TOUPPER ${library} prefix)
    if(NOT found_libraries)
      set(prefix ${name})
    endif()
    find_path(${prefix}_INCLUDE_DIR ${header})
    find_library(${prefix}_LIBRARY ${library})
    list(APPEND found_folders ${${prefix}_INCLUDE_DIR})
    list(APPEND found_libraries ${${prefix}_LIBRARY})
    cmake_path(GET ${prefix}_LIBRARY PARENT_PATH folder)
    string(APPEND flags " -L${folder} -l${library}")
  endforeach()
  if(RELAY_KMER_WITH_${name} AND NOT "${found_folders};${found_libraries}" MATCHES "-NOTFOUND")
    target_sources(relay_reads PRIVATE ${ARGN})
    target_include_directories(relay_libs_internals SYSTEM INTERFACE ${found_folders})
    target_link_libraries(relay_reads PRIVATE ${found_libraries})
    target_compile_definitions(relay_libs_internals INTERFACE RELAY_READS_HAS_${name}=1)
    set(reads_link_flags "${reads_link_flags}${flags}" PARENT_SCOPE)
  else()
    list(JOIN libraries ", lib" names)
    message(STATUS "relay-kmer is built without lib${names}, and so without ${purpose}")
    target_compile_definitions(relay_libs_internals INTERFACE RELAY_READS_HAS_${name}=0)
  endif()
endfunction()

use_if_found(HTSLIB htslib/sam.h hts "SAM, BAM and CRAM" ${htslib_sources})
use_if_found(LIBARCHIVE "archive.h;zstd.h;lz4frame.h" "archive;zstd;lz4" "zstd, xz, bzip2 and lz4"
             ${unpacker_sources})
use_if_found(ISAL isa-l/igzip_lib.h isal "faster gzip")
