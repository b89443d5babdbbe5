// One process's way through a muster, with the convener's or a steward's work if that falls to it.
// All of it happens inside Job::join(), on the caller's thread. messages.hpp has the exchange.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "muster/convener.hpp"
#include "muster/invitation.hpp"
#include "muster/steward.hpp"
#include "relay/base/options.hpp"
#include "rendezvous/ticket.hpp"

namespace relay::muster {

class Muster {
 public:
  Muster(Rank rank, int job_size, std::unique_ptr<Courier> courier, const JobOptions& options);

  // Call these once each, in order. The first two throw StartupError if the job does not form.

  /// Waits until every rank has come. Returns what `relay run` would have told this process.
  rendezvous::Ticket arrive();
  /// Waits until every rank has said where it listens.
  Formed enrol(const rendezvous::Enrolment& enrolment);
  /// Those that came with Formed.
  std::vector<os::Descriptor> take_descriptors() { return channel_->take_descriptors(); }

 private:
  void convene(const JobOptions& options);
  void look_for_invitation();
  void call_steward(Time now);
  /// Calls until it is noted.
  void find_steward();
  [[noreturn]] void give_up_calling();

  template <typename Answer>
  Answer await();
  void wait_and_serve(Time limit);
  void finish_serving(Duration patience);
  [[noreturn]] void fail(const StartFailure& failure);

  Rank rank_;
  int job_size_;
  Duration timeout_;
  Time deadline_ = never;
  /// Null once every rank has come.
  std::unique_ptr<Courier> courier_;
  std::optional<Invitation> invitation_;
  std::string why_no_invitation_;

  os::Poller poller_;
  std::optional<Convener> convener_;
  std::optional<Steward> steward_;
  /// To this node's steward, even if that is this process.
  std::unique_ptr<Channel> channel_;
  Rank steward_rank_ = 0;
  std::uint64_t node_key_ = 0;
};

}  // namespace relay::muster
