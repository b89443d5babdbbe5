// Refuses a file that is given twice. That goes by content, so that no link, second mount, copy,
// compression or sorting hides it. Files without records are all alike, and pass.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "input/holders.hpp"
#include "input/share_reader.hpp"
#include "team/team.hpp"

namespace kmer {

/// Throws if two inputs have the same bytes, of which `digests` has one digest for each.
void refuse_same_bytes(std::span<const InputFile> inputs, std::span<const std::uint64_t> digests);

/// Collective, after a whole pass. It returns nowhere if two inputs hold the same reads, by
/// digest_reads(). Only inputs with equal totals are read again for that.
void refuse_same_reads(Team& team, std::span<const InputFile> inputs, const Holders& holders,
                       const TotalsByInput& own_totals);

}  // namespace kmer
