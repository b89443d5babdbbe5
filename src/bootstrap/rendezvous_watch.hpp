// A node's end of its channel to the rendezvous, once the job has formed. If the rendezvous
// goes, it calls that address for as long as the job runs here, and tells a new one of the job.
#pragma once

#include <future>
#include <memory>
#include <vector>

#include "bootstrap/messages.hpp"
#include "bootstrap/rendezvous_address.hpp"
#include "channel/channel.hpp"

namespace relay::bootstrap {

/// Between two calls or probes of one launcher, or two probes of it. It grows with the job, so that
/// the rendezvous' load does not. It is random, or all would come at the same moment.
Duration draw_interval(int node_count);
Duration longest_interval(int node_count);
/// Within this time, every launcher of a running job of that many has called a new rendezvous.
Duration round_of_calls(int node_count);

class RendezvousWatch {
 public:
  struct Config {
    RendezvousAddress rendezvous;
    /// Where that was last found, if it has been.
    std::optional<os::Address> address;
    Secret secret;
    Announcement node;
    RankLayout layout;
  };

  /// A launcher that came in by --join has no channel yet.
  RendezvousWatch(os::Poller& poller, Config config, std::unique_ptr<Channel> channel);

  /// Call after every wait on the poller. `running` is the latest roster, or null if no process
  /// here is carrying on: a job that is over must not draw in the next one at this address.
  void step(Time now, const Roster* running);
  Time deadline() const { return deadline_; }

  void say_ended_well();

 private:
  void call(Time now, const Roster& running);
  /// Returns whether the channel is of any more use.
  bool listen(Time now, const Roster* running);
  std::optional<os::Address> choose_address();
  void look_up_the_name(Time now);
  void watch_the_host();

  os::Poller& poller_;
  Config config_;
  std::unique_ptr<Channel> channel_;
  /// When to give up a call that is still connecting, or to make the next.
  Time deadline_ = never;
  /// Those that the name last had.
  std::vector<os::Address> addresses_;
  std::size_t call_count_ = 0;
  std::future<std::vector<os::Address>> lookup_;
  Time next_lookup_{};
  bool has_ended_well_ = false;
};

}  // namespace relay::bootstrap
