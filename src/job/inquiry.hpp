// Tells whom to blame when calls to one process have been refused for the whole timeout: that
// process, or the path to its host. A firewall may have hidden its exit and gone since. So it and
// its node-mates each get one bare call, which a kernel takes even for a process that is paused.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "job/bare_call.hpp"
#include "job/generation.hpp"
#include "job/switchboard.hpp"

namespace relay {

class Inquiry {
 public:
  enum class Finding {
    none_yet,
    process_is_gone,
    host_is_cut_off,
    /// The firewall has just gone, or somebody has just taken the port. Only a line can tell which.
    refusals_have_ended,
  };

  /// `on_its_node` are the ranks to call, and include the refuser. If its port is known to be
  /// taken, a call that is taken there counts as refused.
  Inquiry(Switchboard& switchboard, const Generation& generation, Rank refuser, bool is_port_taken,
          const std::vector<Rank>& on_its_node, Time now);

  /// Call at every step. A finding is final.
  Finding step(Time now);
  Time began_at() const { return began_at_; }

 private:
  void follow_calls();

  Switchboard& switchboard_;
  Rank refuser_;
  bool is_port_taken_;
  Time began_at_;
  /// Those still in progress.
  std::map<Rank, BareCall> calls_;
  os::Connecting refusers_answer_ = os::Connecting::in_progress;
  bool has_a_mate_answered_ = false;
};

/// Ends a process's inquiries once a few hosts have proved cut off, or a firewall across a large
/// job would have every process call every other.
class InquiryLog {
 public:
  bool is_worth_asking(int node) const { return cut_off_.size() < 3 && !cut_off_.contains(node); }
  void note_cut_off(int node) { cut_off_.insert(node); }

 private:
  std::set<int> cut_off_;
};

}  // namespace relay
