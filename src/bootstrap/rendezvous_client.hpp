// A node's end of its channel to the rendezvous. It calls until it is answered, keeps the
// start-up timeout, and ends up with a roster or with the reason why there is none.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "bootstrap/address_search.hpp"
#include "bootstrap/messages.hpp"
#include "bootstrap/name_record.hpp"
#include "bootstrap/rendezvous_address.hpp"
#include "channel/channel.hpp"
#include "os/neighbour_table.hpp"

namespace relay::bootstrap {

/// Nothing if the call has answered itself, as one to a free port of this host may.
std::unique_ptr<Channel> call_server(os::Poller& poller, const os::Address& address,
                                     const Secret& secret);

class RendezvousClient {
 public:
  struct Config {
    RendezvousAddress address;
    std::string secret;
    Announcement node;
    /// The limit on each of the two rounds, for a job of that size.
    std::function<Duration(int job_size)> startup_timeout;
    /// The address is from an invitation, which may be that of an earlier job.
    bool is_invited = false;
    /// Of a job on several hosts under `relay run`. It is spent as the job forms.
    std::optional<NameRecord> name_record{};
    /// Gets RankLayout::settings if the job is already running, before the placement shows.
    std::function<void(const std::vector<std::string>&)> adopt_settings{};
  };

  /// The job has formed. The channel goes with it, for a RendezvousWatch to keep.
  struct Outcome {
    Roster roster;
    RankLayout layout;
    os::Address server_address;
    std::unique_ptr<Channel> channel;
  };

  RendezvousClient(os::Poller& poller, Config config, Time now);

  /// Call after every wait on the poller.
  void step(Time now);
  Time deadline() const;

  const Config& config() const { return config_; }
  bool has_reached_server() const { return placement_ || (is_open() && !search_.is_probing()); }
  const std::optional<Directory>& directory() const { return directory_; }
  const std::optional<Placement>& placement() const { return placement_; }
  /// Once placed: the address by which other hosts can reach this one.
  const std::string& own_ip() const { return own_ip_; }
  /// Only one of these two is ever set. The outcome is handed over once.
  std::optional<Outcome> take_outcome() { return std::exchange(outcome_, std::nullopt); }
  const std::optional<StartFailure>& failure() const { return failure_; }

  /// These processes now wait for the job. The first call starts the second round's clock.
  void enrol(Enrolments enrolments, Time now);
  void arrive(const Arrival& arrival) { send(arrival); }
  void send(const ToServer& message);
  void fail(StartFailure failure);

 private:
  bool is_open() const { return channel_ && channel_->state() == Channel::State::open; }
  void dial(Time now);
  /// Gives up the call, and makes the next at once unless the round is over.
  void move_on(std::string obstacle, Time now);
  void keep_calling(Time now);
  void announce();
  void drop_the_call();
  /// From then on it can't begin again, but only call again for its seat.
  bool has_a_seat() const { return placement_ || (config_.is_invited && was_reached_); }
  void keep_the_seat(Time now);
  /// Returns whether the message made sense.
  bool handle(FromServer message);
  bool accept_placement(const Placement& placement);
  bool accept_descriptor(JobDescriptor descriptor);
  void note_other_job();
  void spend_the_name() const;
  void watch_the_clock(Time now);
  void blame_node_zero(const std::string& explanation);

  os::Poller& poller_;
  Config config_;
  os::Address server_address_;
  std::unique_ptr<Channel> channel_;
  Time next_call_;
  Duration call_interval_;
  AddressSearch search_;
  /// By some address of this round.
  bool was_denied_ = false;
  /// In a row.
  int denied_rounds_ = 0;
  /// While it calls again for its seat.
  Time seat_kept_until_ = never;
  bool has_lost_the_seat_ = false;
  /// Says that another job was found there, if one was.
  std::string other_job_;
  std::vector<os::NeighbourTable> neighbours_at_first_ = os::read_neighbour_tables();

  Time timeout_ = never;
  bool was_reached_ = false;
  bool is_awaited_ = false;
  bool has_given_up_ = false;
  /// With a roster or a failure.
  bool is_settled_ = false;

  std::optional<Placement> placement_;
  std::optional<Directory> directory_;
  /// They are said again on each call.
  std::vector<wire::Bytes> said_;
  std::uint64_t caller_ = random_number() | 1;
  std::string own_ip_;
  std::optional<Outcome> outcome_;
  std::optional<StartFailure> failure_;
};

}  // namespace relay::bootstrap
