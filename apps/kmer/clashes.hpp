// Keeps the outputs of a run from replacing its inputs, or each other.
#pragma once

#include "settings.hpp"

namespace kmer {

/// Throws CLI::ValidationError.
void refuse_overwriting(const Settings& settings);

}  // namespace kmer
