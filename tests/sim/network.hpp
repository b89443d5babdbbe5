// The paths between hosts: how long they take, and when they are cut. Connections are reliable, so
// a cut only holds bytes back. One that is open in one direction lets messages through that way,
// but no call, no keepalive and no data link, which all need an answer.
#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "os/clock.hpp"
#include "random.hpp"

namespace relay::sim {

struct Cut {
  /// A firewall that answers refuses new connections, and may reset the control lines too.
  /// `moves_address` gives the address of the host with 1 to a host of newcomers, which answers
  /// for it. What it sends itself goes unanswered.
  enum class Manner { silent, refuses, resets, moves_address };

  Time start;
  Time end = never;
  /// By host. Those with 1 can't reach those with -1, and those with 0 reach all.
  std::vector<int> side_of_host;
  Manner manner = Manner::silent;
  /// Those with -1 still hear those with 1.
  bool is_one_way = false;
  /// The pairs of hosts, lower first, whose links heal before the end.
  std::map<std::pair<int, int>, Time> early_ends;

  bool separates(int host, int other) const { return side_of_host[host] * side_of_host[other] < 0; }

  bool answers_for(int host) const {
    return manner == Manner::moves_address ? side_of_host[host] == 1 : manner != Manner::silent;
  }

  bool is_in_the_way(int host, int other, Time time) const {
    return separates(host, other) && start <= time && time < end_between(host, other);
  }

  Time end_between(int host, int other) const {
    const auto found = early_ends.find(std::minmax(host, other));
    return found == early_ends.end() ? end : found->second;
  }
};

class Network {
 public:
  Network(Random& random, Duration longest_transit)
      : random_(random), longest_transit_(longest_transit) {}

  void add(Cut cut) { cuts_.push_back(std::move(cut)); }
  std::span<const Cut> cuts() const { return cuts_; }

  /// The first time, from `time` on, at which the path is open. It may be `never`.
  Time opens_at(int host, int other, Time time) const {
    for (const Cut& cut : cuts_) {
      if (cut.is_in_the_way(host, other, time)) time = cut.end_between(host, other);
    }
    return time;
  }

  bool is_open(int host, int other, Time time) const { return opens_at(host, other, time) == time; }

  /// The cut that answers for the other host at that time, or null.
  const Cut* firewall_between(int host, int other, Time time) const {
    const auto found = std::ranges::find_if(cuts_, [&](const Cut& cut) {
      return cut.answers_for(other) && cut.is_in_the_way(host, other, time);
    });
    return found == cuts_.end() ? nullptr : &*found;
  }

  Time arrival(int from_host, int to_host, Time departure) {
    constexpr Duration longest_retransmission = 200ms;
    const Time opening = opens_at(from_host, to_host, departure);
    if (opening == never) return never;
    if (opening > departure) return opening + random_.up_to(longest_retransmission);
    return departure + random_.skewed_up_to(longest_transit_);
  }

  /// Of a message on a connection that stands.
  Time message_arrival(int from_host, int to_host, Time departure) {
    const auto holds_it_back = [&](const Cut& cut) {
      const bool leaks = cut.is_one_way && cut.side_of_host[from_host] == 1;
      return cut.is_in_the_way(from_host, to_host, departure) && !leaks;
    };
    if (std::ranges::any_of(cuts_, holds_it_back)) return arrival(from_host, to_host, departure);
    return departure + random_.skewed_up_to(longest_transit_);
  }

 private:
  Random& random_;
  Duration longest_transit_;
  /// In the order of their starts.
  std::vector<Cut> cuts_;
};

}  // namespace relay::sim
