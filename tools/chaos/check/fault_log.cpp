#include "check/fault_log.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <sstream>
#include <stdexcept>

namespace chaos {
namespace {

struct Verb {
  std::string_view name;
  std::size_t fewest_parties;
  std::size_t most_parties;
};

// In the order of the enumerators.
constexpr std::array<Verb, 11> verbs{{{"kill", 1, 1},
                                      {"destroy", 1, 1},
                                      {"stop", 1, 1},
                                      {"continue", 1, 1},
                                      {"cut", 1, 2},
                                      {"mute", 1, 2},
                                      {"heal", 0, 0},
                                      {"break", 0, 0},
                                      {"kill-agent", 1, 1},
                                      {"stop-agent", 1, 1},
                                      {"continue-agent", 1, 1}}};

Seconds parse_time(const std::string& text) {
  std::istringstream stream{text};
  Seconds time = 0;
  if (!(stream >> time) || !stream.eof()) {
    throw std::runtime_error(fmt::format("\"{}\" is not a time in seconds since 1970", text));
  }
  return time;
}

Ranks parse_party(const std::string& text, const RanksByHost& hosts) {
  Ranks party;
  std::istringstream stream{text};
  for (std::string word; std::getline(stream, word, ',');) {
    if (const auto range = parse_range(word)) {
      party = party | *range;
    } else if (const auto host = hosts.find(word); host != hosts.end()) {
      party = party | host->second;
    } else {
      throw std::runtime_error(fmt::format("\"{}\" is no rank, and no host in the records", word));
    }
  }
  return party;
}

Fault parse_fault(const std::vector<std::string>& words, const RanksByHost& hosts) {
  const auto verb =
      words.size() < 2 ? verbs.end() : std::ranges::find(verbs, words[1], &Verb::name);
  if (verb == verbs.end()) {
    throw std::runtime_error(
        "expected a time, and then kill, destroy, stop, continue, cut, mute, heal, break, "
        "kill-agent, stop-agent or continue-agent");
  }
  const std::size_t parties = words.size() - 2;
  if (parties < verb->fewest_parties || parties > verb->most_parties) {
    throw std::runtime_error(fmt::format("{} can't take {} lists of ranks", verb->name, parties));
  }
  const std::size_t dots = words[0].find("..");
  Fault fault{.earliest = parse_time(words[0].substr(0, dots)),
              .latest = parse_time(words[0].substr(dots == std::string::npos ? 0 : dots + 2)),
              .kind = static_cast<Fault::Kind>(verb - verbs.begin())};
  if (parties > 0) fault.who = parse_party(words[2], hosts);
  if (parties > 1) fault.others = parse_party(words[3], hosts);
  return fault;
}

}  // namespace

std::vector<Fault> parse_fault_log(std::istream& log, const RanksByHost& hosts) {
  std::vector<Fault> faults;
  for (std::string line; std::getline(log, line);) {
    std::istringstream stream{line.substr(0, line.find('#'))};
    const std::vector<std::string> words{std::istream_iterator<std::string>{stream}, {}};
    if (words.empty()) continue;
    try {
      faults.push_back(parse_fault(words, hosts));
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("in the fault \"{}\": {}", line, error.what()));
    }
  }
  return faults;
}

std::string to_line(const Fault& fault) {
  std::string line = fmt::format("{:.6f}..{:.6f} {}", fault.earliest, fault.latest,
                                 verbs[static_cast<std::size_t>(fault.kind)].name);
  for (const Ranks& party : {fault.who, fault.others}) {
    if (!party.empty()) line += ' ' + to_text(party);
  }
  return line;
}

}  // namespace chaos
