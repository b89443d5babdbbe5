#include "roster/verdict.hpp"

#include <algorithm>

#include "os/text.hpp"
#include "roster/shared_roster.hpp"

namespace relay {

std::string_view to_string(Reason reason) {
  switch (reason) {
    case Reason::excluded:
      return "excluded";
    case Reason::misuse:
      return "misuse";
    case Reason::aborted:
      return "aborted";
    case Reason::lost:
      return "lost";
    case Reason::broken_link:
      return "broken_link";
    case Reason::overflow:
      return "overflow";
    case Reason::regrouping:
      return "regrouping";
  }
  return "unknown";
}

template <typename AnyRoster>
std::string name_ranks(const AnyRoster& roster, const std::vector<Rank>& ranks) {
  constexpr std::size_t most_hosts = 4;
  std::vector<std::string> hosts;
  std::string listed;
  for (const Rank rank : ranks) {
    const std::string& host = roster.members[rank].host;
    if (std::ranges::find(hosts, host) != hosts.end()) continue;
    if (hosts.size() == most_hosts) {
      listed += " and others";
      break;
    }
    listed += hosts.empty() ? host : ", " + host;
    hosts.push_back(host);
  }
  return concat(list_named("rank", ranks), " (on ", listed, ")");
}

template <typename AnyRoster>
Failure explain(const Verdict& verdict, const AnyRoster& roster) {
  Failure failure{verdict.cause.reason, verdict.lost.ranks(), verdict.cause.detail};
  if (failure.lost.empty()) return failure;
  const std::string who = "lost " + name_ranks(roster, failure.lost);
  failure.message = failure.reason == Reason::lost ? concat(who, ": ", failure.message)
                                                   : concat(failure.message, "; ", who);
  if (roster.begins_with_hand_over && verdict.cause == leaving_cause()) {
    failure.message += ". A generation that began with a hand-over needs one more regroup";
  }
  return failure;
}

template std::string name_ranks(const Roster&, const std::vector<Rank>&);
template std::string name_ranks(const SharedRoster&, const std::vector<Rank>&);
template Failure explain(const Verdict&, const Roster&);
template Failure explain(const Verdict&, const SharedRoster&);

}  // namespace relay
