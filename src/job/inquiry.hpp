// Tells whom to blame when calls to one process have been refused for the whole timeout: that
// process, or the path to its host. A firewall may have hidden its exit and gone since. So it gets
// one bare call, and its node-mates are asked whether they are still there. If the host has
// restarted, others may answer at their ports, and those must not clear it.
#pragma once

#include <memory>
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

  /// If the refuser's port is known to be taken, a call that is taken there counts as refused.
  Inquiry(Switchboard& switchboard, const Generation& generation, Rank refuser, bool is_port_taken,
          const std::vector<Rank>& on_its_node, Time now);

  /// Call at every step. A finding is final.
  Finding step(Time now);
  Time began_at() const { return began_at_; }

 private:
  os::Connecting refusers_answer();
  void hear_mates(bool is_time_up);

  Switchboard& switchboard_;
  bool is_port_taken_;
  Time began_at_;
  BareCall call_to_refuser_;
  /// Those still in progress.
  std::vector<std::unique_ptr<Channel>> calls_to_mates_;
  bool is_a_mate_there_ = false;
  Finding finding_ = Finding::none_yet;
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
