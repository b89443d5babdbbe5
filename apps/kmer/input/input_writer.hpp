// Who feeds this process's standard input. What a wrapper pipes in will end. A launcher's own
// stream may not: MPICH never closes that of the other ranks, and srun's lasts as long as its own.
#pragma once

#include "system/file_version.hpp"

namespace kmer {

/// `of_reader` is rank 0's standard input.
bool is_standard_input_sure_to_end(const FileVersion& of_reader);

}  // namespace kmer
