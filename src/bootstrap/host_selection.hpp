// Which hosts a job would have to start without, how long it waits for them, and how that is said.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "os/clock.hpp"
#include "roster/rank_set.hpp"

namespace relay::bootstrap {

/// RELAY_MIN_NODES, which --min-nodes sets, or zero if the job needs all its hosts. With it, a few
/// bad hosts among a thousand don't stop a start. It is off because a program may count on its
/// size, or on each launch rank. Set it for one that takes its share of the work from Job::rank()
/// and Job::size(). See journal/115-starting-without-the-bad-hosts.md.
int min_nodes_from_environment();

enum class Trouble { absent, gone, lost_a_process, late_to_join, other_build, silent, dead_links };

/// What the rendezvous knows of one host. Host 0 has the rendezvous.
struct Candidate {
  /// Such as "node rank 2 (alpha)".
  std::string name;
  /// What keeps it out, whatever happens next.
  std::optional<Trouble> trouble;
  bool has_joined = false;
  /// The hosts that it has no connection with. Nothing until it has called them all.
  std::optional<AgentSet> unreached;
};

/// By host.
using LeftOut = std::map<int, Trouble>;

/// As few as it can find, such that any two of the rest are connected, directly or by a third.
/// Until the time `is_up`, a host whose processes have yet to join is waited for, and so stays.
LeftOut choose_left_out(std::span<const Candidate> hosts, bool is_up);

/// Such as "did not come in time". It fits one host or many.
const char* to_string(Trouble trouble);
/// It names every one of them, and no other host.
std::string describe(const LeftOut& left_out, std::span<const Candidate> hosts);
/// As list_named(), however long that gets.
std::string list_all(const std::string& noun, std::span<const int> numbers);
/// What to do about those troubles, in whole sentences that each begin with a space.
std::string advise(const LeftOut& left_out);

/// Once enough hosts are ready, the rest are waited for until no more has become ready for a while.
class LastCall {
 public:
  /// Call is_over() this often.
  static constexpr Duration interval = std::chrono::milliseconds{250};

  explicit LastCall(Duration patience) : patience_(patience) {}

  bool is_over(int ready, Time now);

 private:
  Duration patience_;
  int most_ready_ = -1;
  Duration waited_{};
  Time looked_at_{};
};

}  // namespace relay::bootstrap
