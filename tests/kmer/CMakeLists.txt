# relay-kmer on real processes, against Jellyfish, bcalm and a serial reference. All have the label
# `kmer`; those that are light enough for a build with sanitizers also have `sanitize`.

add_library(kmer-faults MODULE faults.cpp)
target_compile_features(kmer-faults PRIVATE cxx_std_20)
target_link_libraries(kmer-faults PRIVATE ${CMAKE_DL_LIBS})

add_executable(kmer-partition-test partition_test.cpp ${PROJECT_SOURCE_DIR}/apps/kmer/count/partition.cpp)
target_include_directories(kmer-partition-test PRIVATE ${PROJECT_SOURCE_DIR}/apps/kmer)
target_link_libraries(kmer-partition-test PRIVATE relay relay_libs_internals GTest::gtest_main)
add_test(NAME kmer.partition COMMAND kmer-partition-test)
set_tests_properties(kmer.partition PROPERTIES LABELS kmer TIMEOUT 600)

# Runs each of the named classes of a Python file as a test of its own.
function(add_kmer_tests labels file)
  foreach(case IN LISTS ARGN)
    add_python_test(kmer.${file}.${case} ${file}_test.py ARGS ${case}
                    LABELS ${labels} TIMEOUT 600 PROCESSORS 4
                    ENVIRONMENT KMER_FAULTS_LIBRARY=$<TARGET_FILE:kmer-faults>)
  endforeach()
endfunction()

add_kmer_tests("kmer;sanitize" count Formats LastBin Sharing SplitGzip)
add_kmer_tests(kmer count AgainstJellyfish EveryK)
add_kmer_tests("kmer;sanitize" unitigs Shapes CleaningRules)
add_kmer_tests(kmer unitigs AgainstBcalm AgainstReference Distribution)
add_kmer_tests("kmer;sanitize" errors BadInput BadArguments Replacing)
add_kmer_tests(kmer errors Exhaustion Mounts)
add_kmer_tests("kmer;sanitize" meaning Rna RepeatedInput Assemblies ShortReads)
add_kmer_tests("kmer;sanitize" names Gzip StandardOutput OtherFormats)
add_kmer_tests("kmer;sanitize" inputs Lists Alignments SplitBam Pipes OwnFiles)
add_kmer_tests(kmer inputs Packed)
add_kmer_tests("kmer;sanitize" cram References)
add_kmer_tests("kmer;sanitize" reuse Dumps)
add_kmer_tests(kmer reuse Passes Thrift)
add_kmer_tests(kmer skew LargeBuckets)
add_kmer_tests(kmer short_unitigs StatedNeed CrowdedMinimizers Rounds)
add_kmer_tests(kmer output Parts Access Presentation SeparateDisks)
add_kmer_tests(kmer recovery Drills Checkpoints Resuming Outside)
add_kmer_tests(kmer hosts Hosts LastCopies)
add_kmer_tests("kmer;sanitize" formats EveryFormat)
add_kmer_tests(kmer faults Publishing LateLead ChangingInput ErrorsBehindLosses PauseLimit ControlGroup
               Renumbering AllocationsInCount AllocationsInUpdates AllocationsInUnitigs)
