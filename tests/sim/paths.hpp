// The paths between hosts: how long they take, and what becomes of a packet while they are cut.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "os/clock.hpp"
#include "random.hpp"

namespace relay::sim {

enum class Fate { passes, dropped, rejected };

struct Cut {
  enum class Manner {
    silent,
    refuses,  ///< A firewall that rejects calls, and drops the rest.
    resets,   ///< One that rejects everything.
    /// The address of the host with 1 goes to another, which rejects what comes for it.
    moves_address,
    /// Hosts with -1 can't call those with 1, nor use the connections that they have made to them.
    blocks_ports,
    // These two let the connections that stand carry on.
    refuses_calls,
    loses_packets,
    /// A firewall forgets the agents' connections, and drops their packets for good. Calls pass.
    forgets,
  };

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
  bool spares_any_host() const { return std::ranges::count(side_of_host, 0) > 0; }
  bool stops_connections() const { return manner < Manner::refuses_calls; }

  bool is_in_the_way(int host, int other, Time time) const {
    return separates(host, other) && start <= time && time < end_between(host, other);
  }

  Time end_between(int host, int other) const {
    const auto found = early_ends.find(std::minmax(host, other));
    return found == early_ends.end() ? end : found->second;
  }

  /// Of a packet that it is in the way of.
  Fate fate_of(int from_host, int caller_host, bool is_call) const {
    const bool is_outward = side_of_host[from_host] == 1;
    switch (manner) {
      case Manner::silent:
        return is_one_way && is_outward ? Fate::passes : Fate::dropped;
      case Manner::refuses:
        return is_call ? Fate::rejected : Fate::dropped;
      case Manner::resets:
        return Fate::rejected;
      case Manner::moves_address:
        return is_outward ? Fate::dropped : Fate::rejected;
      case Manner::blocks_ports:
        return side_of_host[caller_host] == 1 ? Fate::passes : Fate::dropped;
      case Manner::refuses_calls:
        return is_call ? Fate::rejected : Fate::passes;
      default:
        return Fate::passes;
    }
  }
};

class Paths {
 public:
  Paths(Random& random, Duration longest_transit, Duration round_trip)
      : random_(random), longest_transit_(longest_transit), round_trip_(round_trip) {}

  void add(Cut cut) { cuts_.push_back(std::move(cut)); }
  std::span<const Cut> cuts() const { return cuts_; }
  Duration draw_transit() { return round_trip_ / 2 + random_.skewed_up_to(longest_transit_); }

  // Packet by packet, for the agents' connections.

  Fate fate_of(int from_host, int to_host, int caller_host, Time time, bool is_call = false) const {
    Fate fate = Fate::passes;
    for (const Cut& cut : cuts_) {
      if (fate != Fate::passes || !cut.is_in_the_way(from_host, to_host, time)) continue;
      fate = cut.fate_of(from_host, caller_host, is_call);
    }
    return fate;
  }

  bool is_forgotten(int host, int other, Time established_at, Time time) const {
    return std::ranges::any_of(cuts_, [&](const Cut& cut) {
      return cut.manner == Cut::Manner::forgets && cut.separates(host, other) &&
             established_at <= cut.start && cut.start <= time;
    });
  }

  bool is_lossy(int host, int other, Time time) const {
    return std::ranges::any_of(cuts_, [&](const Cut& cut) {
      return cut.manner == Cut::Manner::loses_packets && cut.is_in_the_way(host, other, time);
    });
  }

  bool was_lossy_by(Time time) const {
    return std::ranges::any_of(cuts_, [&](const Cut& cut) {
      return cut.manner == Cut::Manner::loses_packets && cut.start <= time;
    });
  }

  // For the conveyors' links, whose bytes a cut only holds back until it heals or is bridged.

  /// By host: the first time from now on at which an agent there could pass bytes on.
  void set_thirds(std::function<Time(int)> runs_at) { third_runs_at_ = std::move(runs_at); }

  /// The first time, from `time` on, at which the path is open. It may be `never`.
  Time opens_at(int host, int other, Time time) const {
    for (const Cut& cut : cuts_) {
      if (!cut.stops_connections() || !cut.is_in_the_way(host, other, time)) continue;
      time = cut.end_between(host, other);
    }
    return time;
  }

  bool is_open(int host, int other, Time time) const { return opens_at(host, other, time) == time; }

  Time arrival(int from_host, int to_host, Time departure) {
    constexpr Duration longest_retransmission = 200ms;
    const Time opening = opens_at(from_host, to_host, departure);
    if (opening > departure) {
      const Time detour = detour_opens_at(from_host, to_host, departure);
      if (detour < opening) return detour + draw_transit() + draw_transit();
    }
    if (opening == never) return never;
    if (opening > departure) return opening + random_.up_to(longest_retransmission);
    return departure + draw_transit() - (from_host == to_host ? round_trip_ / 2 : 0s);
  }

 private:
  Time detour_opens_at(int host, int other, Time time) const {
    constexpr Duration time_to_find_a_third = 1s;
    if (!third_runs_at_) return never;
    for (const Cut& cut : cuts_) {
      if (!cut.stops_connections() || !cut.is_in_the_way(host, other, time)) continue;
      if (cut.end == never && !cut.spares_any_host()) return never;
      time = std::max(time, cut.start + time_to_find_a_third);
    }
    Time first = never;
    for (int third = 0; third < std::ssize(cuts_.front().side_of_host) && first > time; ++third) {
      if (third == host || third == other) continue;
      first = std::min(first, std::max({opens_at(host, third, time), opens_at(third, other, time),
                                        third_runs_at_(third)}));
    }
    return first;
  }

  std::function<Time(int)> third_runs_at_;
  Random& random_;
  Duration longest_transit_;
  Duration round_trip_;
  /// In the order of their starts.
  std::vector<Cut> cuts_;
};

}  // namespace relay::sim
