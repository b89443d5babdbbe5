// Makes sure that all processes read the same bytes, whether they share a file or have copies.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "input/first_content.hpp"
#include "input/holders.hpp"
#include "team/team.hpp"

namespace kmer {

/// Collective. It returns nowhere unless all copies of an input are the same. Each copy is read in
/// full for that, by the processes that see it together. Its readers then have the digest of every
/// block, and their later reads of `inputs` give those blocks or throw. So even what a process has
/// passed on before it was lost is known to be of that content. Returns a digest of all of it.
/// Unless `may_repeat`, it also returns nowhere if two of the inputs have the same bytes.
/// Nor if the hosts have copies, and the job has started without the launch ranks `left_out`.
/// If some copies differ from `first` and others don't, it disowns those and returns nothing.
std::optional<std::uint64_t> pin_content(Team& team, std::span<InputFile> inputs,
                                         const Holders& holders, bool may_repeat,
                                         std::span<const relay::Rank> left_out,
                                         FirstContent& first);

}  // namespace kmer
