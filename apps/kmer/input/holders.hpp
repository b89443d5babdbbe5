// Which processes have which inputs. Hosts may share a file, have copies of it, or lack it.
#pragma once

#include <span>
#include <vector>

#include "reads/input_file.hpp"
#include "team/team.hpp"

namespace kmer {

/// The same in every process. A view is the processes that see the very same files, and is known by
/// its lowest rank.
struct Holders {
  struct Source {
    /// Whose copy counts.
    relay::Rank view = lead;
    /// Then all processes share the reading. Otherwise those of that view do.
    bool is_everywhere = true;

    bool operator==(const Source&) const = default;
  };

  std::vector<relay::Rank> view_by_rank;
  std::vector<Source> source_by_input;
  /// Those that have it, unless all do.
  std::vector<std::vector<relay::Rank>> views_by_input;

  bool has(relay::Rank view, std::size_t input) const;
  std::vector<relay::Rank> ranks_of(relay::Rank view) const;
  std::vector<relay::Rank> readers_of(const Source& source) const;
};

/// Collective. Gives the inputs that this process lacks their traits. It returns nowhere if nobody
/// has an input, or if two copies differ in their sizes or ends.
Holders find_holders(Team& team, std::span<InputFile> inputs);

[[noreturn]] void throw_difference(Team& team, const InputFile& input, relay::Rank one,
                                   relay::Rank other);

}  // namespace kmer
