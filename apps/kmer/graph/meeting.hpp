// How segments learn about their neighbours, in two epochs: every end visits the owner of its
// junction, and the owner, who then sees all ends there, replies to those it has news for.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "dna/hash.hpp"
#include "graph/junction.hpp"
#include "team/epoch.hpp"

namespace kmer {

template <KmerWord Word, typename Details>
struct Visit {
  Dock<Word> dock;
  Port port;
  [[no_unique_address]] Details details;
};

/// Collective. Returns the visits to this process's junctions, with those to one junction together.
/// `describe(index, end)` gives the details of an end.
template <KmerWord Word, typename Details, typename Describe>
std::vector<Visit<Word, Details>> visit_junctions(Team& team, const Segments& segments,
                                                  Describe describe) {
  std::vector<Visit<Word, Details>> visits;
  auto epoch = begin_epoch<Visit<Word, Details>>(
      team, [&](const Visit<Word, Details>& visit, relay::Rank) { visits.push_back(visit); });
  for (std::size_t index = 0; index < segments.size(); ++index) {
    for (const int end : {front, back}) {
      const Dock<Word> dock = dock_of_text<Word>(segments[index].bases, end, segments.k());
      epoch.send(spread(dock.junction(), team.size()),
                 {dock, Port{team.rank(), index, end}, describe(index, end)});
    }
  }
  epoch.finish();
  sort_attending(team, visits, &Visit<Word, Details>::dock);
  return visits;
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
