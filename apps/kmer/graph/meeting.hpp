// How segments learn about their neighbours, in two epochs: every end visits the owner of its
// junction, and the owner, who then sees all ends there, replies to those it has news for.
#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "crew/collectives.hpp"
#include "dna/hash.hpp"
#include "graph/junction.hpp"
#include "team/team.hpp"

namespace kmer {

template <KmerWord Word, typename Details>
struct Visit {
  Dock<Word> dock;
  Port port;
  [[no_unique_address]] Details details;
};

/// Collective. In how many rounds to do a step that takes this process `bytes` if it is done at
/// once. It is one if the unitigs are long, or memory is plentiful.
inline int rounds_for(Team& team, const Segments& segments, std::uint64_t bytes) {
  constexpr std::uint64_t bytes_per_kmer = 8;
  constexpr std::uint64_t least_bytes = 1 << 20;
  const std::uint64_t allowed =
      std::max(add_up(team, bytes_per_kmer * segments.kmers() + least_bytes),
               least_of(team, team.room_bytes()) / 16 * team.size());
  return static_cast<int>(1 + add_up(team, bytes) / allowed);
}

/// Collective. Nearly always enough for this process's share of all ends, which go by a hash.
inline std::size_t room_for_ends(Team& team, const Segments& segments) {
  const std::size_t mean = add_up(team, 2 * segments.size()) / team.size();
  return mean + mean / 16;
}

/// Collective. Calls `meet(visits)` once or more, equally often in all processes, each time with
/// all visits to some of this process's junctions. `describe(index, end)` gives an end's details.
template <KmerWord Word, typename Details, typename Describe, typename Meet>
void visit_junctions(Team& team, const Segments& segments, Describe describe, Meet meet) {
  using OneVisit = Visit<Word, Details>;
  const int rounds = rounds_for(team, segments, 2 * segments.size() * sizeof(OneVisit));
  std::vector<OneVisit> visits;
  visits.reserve(room_for_ends(team, segments) / rounds);
  for (int round = 0; round < rounds; ++round) {
    auto epoch = begin_epoch<OneVisit>(
        team, [&](const OneVisit& visit, relay::Rank) { visits.push_back(visit); });
    for (std::size_t index = 0; index < segments.size(); ++index) {
      const Segment segment = segments[index];
      for (const int end : {front, back}) {
        const Dock<Word> dock = dock_of_segment<Word>(segment, end, segments.k());
        const int slot = spread(dock.junction(), team.size() * rounds);
        if (slot % rounds != round) continue;
        epoch.send(slot / rounds, {dock, Port{team.rank(), index, end}, describe(index, end)});
      }
    }
    epoch.finish();
    sort_attending(team, visits, &OneVisit::dock);
    meet(std::as_const(visits));
    visits.clear();
  }
}

/// Collective. Calls `judge(visits, reply)` for each junction of this process. A call of
/// `reply(port, news)` in there leads to `receive(port, news)` at the owner of the port.
template <typename News, KmerWord Word, typename Details, typename Judge, typename Receive>
void answer_visits(Team& team, const std::vector<Visit<Word, Details>>& visits, Judge judge,
                   Receive receive) {
  struct Reply {
    Port port;
    News news;
  };
  auto epoch = begin_epoch<Reply>(
      team, [&](const Reply& reply, relay::Rank) { receive(reply.port, reply.news); });
  const auto reply = [&](Port port, const News& news) { epoch.send(port.rank(), {port, news}); };
  for (auto first = visits.begin(); first != visits.end();) {
    const auto last = std::find_if(first, visits.end(), [&](const Visit<Word, Details>& visit) {
      return visit.dock.junction() != first->dock.junction();
    });
    judge(std::span<const Visit<Word, Details>>{first, last}, reply);
    first = last;
    team.tick();
  }
  epoch.finish();
}

}  // namespace kmer
