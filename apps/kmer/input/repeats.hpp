// Refuses a file that is given twice. That goes by content, so that no link, second mount, copy or
// compression hides it. Files without records are all alike, and pass.
#pragma once

#include <cstdint>
#include <span>

#include "input/holders.hpp"
#include "team/team.hpp"

namespace kmer {

/// Throws if two inputs have the same bytes, of which `digests` has one digest for each.
void refuse_same_bytes(std::span<const InputFile> inputs, std::span<const std::uint64_t> digests);

/// Collective. It returns nowhere if two inputs hold the same reads, by digest_reads(). Only inputs
/// that begin alike are read for that.
void refuse_same_text(Team& team, std::span<const InputFile> inputs, const Holders& holders);

}  // namespace kmer
