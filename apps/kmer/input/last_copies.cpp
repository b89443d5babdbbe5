#include "input/last_copies.hpp"

#include <algorithm>
#include <set>
#include <vector>

#include "crew/collectives.hpp"
#include "libraries.hpp"

namespace kmer {

void LastCopies::note(const relay::Job& job, std::span<const InputFile> inputs,
                      const Holders& holders) {
  holders_ = holders;
  places_.clear();
  for (std::size_t place = 0; place < inputs.size(); ++place) places_[inputs[place].number] = place;
  view_by_launch_rank_.clear();
  for (relay::Rank rank = 0; rank < job.size(); ++rank) {
    view_by_launch_rank_[job.launch_rank(rank)] = holders.view_by_rank[rank];
  }
}

void LastCopies::note_files_beside_pipes(Team& team, std::span<const InputFile> inputs) {
  std::vector<std::size_t> pipes;
  for (const InputFile& input : inputs) {
    if (input.origin != Origin::file && !input.is_here()) pipes.push_back(input.number);
  }
  pipes = broadcast(team, pipes);
  if (pipes.empty()) return;
  std::vector<InputFile> files;
  for (const InputFile& input : inputs) {
    if (!std::ranges::binary_search(pipes, input.number)) files.push_back(input);
  }
  note(team.job(), files, find_holders(team, files));
}

std::optional<std::string> LastCopies::find_one(std::span<const InputFile> own,
                                                const relay::Job& job,
                                                std::span<const relay::Rank> leavers) const {
  std::set<relay::Rank> staying_views;
  for (relay::Rank rank = 0; rank < job.size(); ++rank) {
    if (std::ranges::binary_search(leavers, rank) || !job.previous_rank(rank)) continue;
    const auto known = view_by_launch_rank_.find(job.launch_rank(rank));
    if (known != view_by_launch_rank_.end()) staying_views.insert(known->second);
  }
  for (const InputFile& input : own) {
    const bool is_own = input.is_here() || input.origin != Origin::file;
    const auto has_it = [&](relay::Rank view) {
      return places_.contains(input.number) && holders_.has(view, places_.at(input.number));
    };
    if (is_own && std::ranges::none_of(staying_views, has_it)) return input.path;
  }
  return std::nullopt;
}

}  // namespace kmer
