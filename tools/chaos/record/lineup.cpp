#include "record/lineup.hpp"

#include <iomanip>
#include <sstream>
#include <stdexcept>

namespace chaos {
namespace {

Rank next_previous_rank(Rank previous_rank) {
  return previous_rank == Lineup::newcomer ? Lineup::newcomer : previous_rank + 1;
}

bool continues_run(const Lineup& lineup, std::size_t rank) {
  return rank < lineup.hosts.size() && lineup.hosts[rank] == lineup.hosts[rank - 1] &&
         lineup.nodes[rank] == lineup.nodes[rank - 1] &&
         lineup.launch_ranks[rank] == lineup.launch_ranks[rank - 1] + 1 &&
         lineup.previous_ranks[rank] == next_previous_rank(lineup.previous_ranks[rank - 1]);
}

}  // namespace

std::string lineup_text(const Lineup& lineup) {
  std::ostringstream text;
  text << lineup.generation;
  for (std::size_t first = 0; first < lineup.hosts.size();) {
    std::size_t end = first + 1;
    while (continues_run(lineup, end)) ++end;
    text << ' ' << end - first << ' ' << lineup.launch_ranks[first] << ' '
         << lineup.previous_ranks[first] << ' ' << lineup.nodes[first] << ' '
         << std::quoted(lineup.hosts[first]);
    first = end;
  }
  return text.str();
}

Lineup parse_lineup(const std::string& text) {
  std::istringstream words{text};
  Lineup lineup;
  words >> lineup.generation;
  while (words && words.peek() != std::istringstream::traits_type::eof()) {
    int count = 0;
    Rank launch_rank = 0;
    Rank previous_rank = 0;
    int node = 0;
    std::string host;
    if (!(words >> count >> launch_rank >> previous_rank >> node >> std::quoted(host))) break;
    for (int member = 0; member < count; ++member) {
      lineup.launch_ranks.push_back(launch_rank + member);
      lineup.previous_ranks.push_back(previous_rank);
      lineup.nodes.push_back(node);
      lineup.hosts.push_back(host);
      previous_rank = next_previous_rank(previous_rank);
    }
  }
  if (words.fail()) throw std::runtime_error("the list of members is damaged");
  return lineup;
}

}  // namespace chaos
