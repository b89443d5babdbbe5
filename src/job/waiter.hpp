// Puts the application's thread to sleep when it is plainly stuck, on one doorbell and one poller
// for all its conveyors.
//
// A nap in one conveyor's advance() must not delay another conveyor, nor the caller's own work. So
// the doorbell is armed one whole turn of the caller's loop before the nap: if that turn does
// nothing on any conveyor, and nobody rings meanwhile, then the next turn would do nothing either.
#pragma once

#include <cstdint>
#include <vector>

#include "link/doorbell.hpp"
#include "roster/ledger.hpp"

namespace relay {

class Waiter {
 public:
  /// A conveyor, as the waiter sees it.
  class Client {
   public:
    /// Changes whenever anything moves.
    virtual std::uint64_t activity() const = 0;
    /// When it has something to do even if nobody rings.
    virtual Time deadline() const = 0;

   protected:
    ~Client() = default;

   private:
    friend class Waiter;

    std::uint64_t activity_seen_ = 0;
    /// Which arming of the doorbell it was last idle under.
    std::uint64_t arming_seen_ = 0;
  };

  /// One call of advance().
  struct Call {
    /// When it began.
    Time now;
    /// The caller has closed, and the traffic has died down.
    bool is_ending = false;
    /// The caller has closed, or a push has been refused since the last call.
    bool is_held_up = false;
    /// The caller is not taking items that have arrived, so it may be waiting for something that
    /// Relay can't see.
    bool leaves_arrivals = false;
    Duration max_nap{};
  };

  Waiter(Doorbell& doorbell, Attendance& attendance, int crowding);

  void add(Client& client) { clients_.push_back(&client); }
  void remove(Client& client) { std::erase(clients_, &client); }

  /// How many processes share this one's core.
  int crowding() const { return crowding_; }
  os::Poller& poller() { return poller_; }
  /// Brings the sockets' readiness up to date, without sleeping.
  void poll();
  /// The same for a turn that ends in rest(). On a shared core one look serves several turns.
  void poll_for_turn(Time now);
  /// Whether a nap may follow this turn.
  bool is_armed() const { return is_armed_; }
  /// Something has happened that the next turn must see, so no nap may follow this one.
  void disarm();
  /// Call at the end of every advance() that returns `working`. Returns whether it napped.
  bool rest(Client& client, const Call& call);
  /// When rest() last returned.
  Time last_return() const { return last_return_; }

 private:
  bool has_moved(Client& client);
  void stay_awake(Time now);
  Duration length_of_nap(const Call& call, Duration shortest) const;
  bool prepare_or_nap(Client& client, const Call& call, Duration length);
  bool nap(const Call& call);
  /// How much of a wait on a shared core is spent in offering the core to others, and not asleep.
  Duration time_to_yield(const Call& call) const;
  Duration wave_time() const;
  void await_news(Time now, Time sleep_at, Time until);

  Doorbell& doorbell_;
  Attendance& attendance_;
  int crowding_;
  os::Poller poller_;
  os::Readiness bell_readiness_;
  std::vector<Client*> clients_;

  Time idle_since_{};
  Time last_return_{};
  Time polled_at_{};
  /// In the last call.
  bool has_napped_ = false;
  /// Goes up with each short nap, and down with each long one.
  int short_naps_ = 0;
  /// The same for waits at the end of an epoch that yielding would have outlasted, and the others.
  int quick_waves_;
  bool is_armed_ = false;
  std::uint64_t arming_ = 0;
  Time armed_at_{};
  /// The least that any conveyor has asked for since the arming.
  Duration shortest_nap_{};
};

}  // namespace relay
