// A chute is what Updates drives: one stream of items, its handler and its overflow memory. The
// rules for waiting, overflowing and closing are here; how items travel is left to the derived
// class.
#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "relay/conveyor_base.hpp"
#include "relay/updates/detail/arrival_queue.hpp"
#include "relay/updates/detail/backlog.hpp"
#include "relay/updates/detail/holder.hpp"
#include "relay/updates/detail/merge_rule.hpp"
#include "relay/updates/detail/overflow_stop.hpp"
#include "relay/updates/detail/walk_guard.hpp"
#include "relay/updates/options.hpp"
#include "relay/updates/updates.hpp"

namespace relay::detail {

enum class Offer {
  taken,
  refused,
  started,  ///< The same item must be offered again, before any other, until it is taken.
};

/// Where a chute's handler may send. Mailboxes, which reach anywhere, come to rest together. Then
/// the others close from the last to the first, and no longer send to a mailbox.
enum class Reach { nowhere, earlier, anywhere };

class Chute : public ConveyorClient {
 public:
  Chute(const Chute&) = delete;
  Chute& operator=(const Chute&) = delete;

  std::size_t memory_bound_bytes() const;
  /// Stands for its container's types, sizes and label.
  std::uint64_t label() const { return label_; }

  Updates& updates() const { return updates_; }
  WorkFlag work_flag() const { return work_flag_; }
  ThreadGuard& thread_guard() const { return updates_.thread_guard_; }
  /// For a Pass.
  const ThreadGuard::Gate& gate() const { return clear_gate_; }
  /// As clearance(), for the favoured thread, which needs a Pass and no Entry.
  [[gnu::always_inline]] bool is_clear() const { return clear_gate_.is_open(); }
  [[gnu::always_inline]] bool is_clear_with_flag() const { return flag_gate_.is_open(); }
  void await_appliers() const { updates_.await_appliers(); }
  /// For a read that applies updates: `apply` is held to the rules of the container's operation.
  void run_as_operation(const std::function<void()>& apply);

  /// For a read outside any walk: applies the updates in place that have waited for one, and what
  /// was set aside among them.
  virtual void apply_held_back() {}

  /// Whether what is sent now is the program's own doing in a witness slice.
  bool is_witnessed() const {
    return updates_.witness_ != nullptr && reach_ != Reach::earlier && !is_in_handler();
  }

  /// Declares that its items may be merged while they are set aside.
  void allow_merging(const MergeRule& rule);

  /// What a State saves of the container that this chute serves.
  void set_kept_part(const KeptPart* part) { kept_part_ = part; }

  void at_step_of_state(std::function<void(StateStep)> call) {
    at_step_of_state_ = std::move(call);
  }

  /// For an update in place of a part that is walked, which has more bytes than its record. Those
  /// wait just before it, and go to `take` when their turn has come.
  void hold_back_attachment(std::span<const std::byte> bytes);
  void take_attachments_with(std::function<void(std::span<const std::byte>)> take) {
    take_attachment_ = std::move(take);
  }
  bool is_walked() const { return walk_guard_ != nullptr && walk_guard_->is_walked(); }

  /// See update_sum.hpp. It needs a Pass or an Entry.
  [[gnu::always_inline]] void add_to_update_sum(std::uint64_t terms) { update_sum_ += terms; }

  /// They take their turns in this order.
  void add_holder(Holder& holder) { holders_.push_back(&holder); }
  /// From then on, whatever is pulled must be applied at once.
  bool is_closed() const { return is_closed_; }
  /// Keeps the next turn from taking this process for idle.
  void note_work() { notes().has_worked = true; }
  void show_life() const { updates_.show_life(); }
  bool is_in_handler() const final;
  virtual std::size_t transport_bytes() const = 0;

  // For its holders, which have an Entry.

  /// Whether nothing waits to leave.
  bool may_start_series() const {
    return !is_in_a_series() && !waiting_ && backlog_.empty() && !updates_.has_given_up_;
  }
  /// Sends items that lie end to end, with no other in between. It never waits: what finds no room
  /// leaves before all else, from where it lies.
  void start_series(Backlog::Entry items);
  /// Only a part's chute counts them.
  std::uint64_t batches_pulled() const { return batches_pulled_; }
  bool is_in_a_series() const { return !series_.item.empty(); }
  /// In this chute or another.
  bool is_program_waiting_for_room() const { return updates_.sending_ != nullptr; }
  void give_up_for_miscount(const char* holder) { updates_.give_up_for_miscount(holder); }

  /// Begins the phase, as a send would. False if that has failed, and the updates are dropped.
  bool admit_updates_in_place();
  /// Throws MisuseError.
  [[noreturn]] void reject_misplaced_key(Rank owner) const;
  void give_up_for_misplaced_key(Rank owner);

 protected:
  Chute(Updates& updates, Reach reach, const UpdateOptions& options);
  ~Chute();
  /// Call it before the conveyor goes, which can't say what the program has done wrong.
  void note_destruction();

  /// Whether a send may go straight to the conveyor, and if so whether it must raise the work flag.
  enum class Clearance : unsigned char { clear, clear_with_flag, none };
  Clearance clearance() const { return clearance_; }
  [[gnu::always_inline]] bool may_pass_gate() const {
    if (is_clear()) [[likely]] {
      return true;
    }
    if (!is_clear_with_flag()) return false;
    work_flag().raise();
    return true;
  }
  /// These two need an Entry.
  void begin_phase_if_needed() { updates_.begin_phase_if_needed(); }
  void update_clearance();
  /// For an item that is_witnessed(), with an Entry. If the first is true, it must not be sent.
  bool does_witness_drop() const;
  void show_to_witness(const std::function<std::uint64_t()>& digest);
  /// Ask between two deliveries, and stop delivering if so.
  bool should_yield() const { return updates_.should_handler_yield_; }
  /// Sends in any state. The program waits for room; a handler, which can't, uses the backlog.
  /// If another thread is in a call, the item is dropped and the phase fails.
  void send_bytes(Rank target, std::span<const std::byte> item);

  /// Ask before each pull for set_aside(), and pull no more than that many items.
  bool may_set_aside() const;
  std::size_t most_to_set_aside(std::size_t item_bytes) const;
  /// Keeps arrivals for later, since the program is in no call that may run a handler.
  void set_aside(Backlog::Entry entry);
  /// Hands some of those to `handle`, oldest first, and returns whether newer ones may follow.
  bool deliver_set_aside(const std::function<void(Backlog::Entry)>& handle);
  void deliver_all_set_aside(const std::function<void(Backlog::Entry)>& handle);
  /// Whether some of those are updates in place, of a phase that may yet be done.
  bool has_held_back() const { return has_held_back_ && !updates_.has_given_up_; }
  void note_held_back() { has_held_back_ = has_set_aside(); }
  bool has_set_aside() const { return arrivals_.is_pending(); }

  /// While its part is walked, nothing is delivered.
  void set_walk_guard(const WalkGuard& guard) { walk_guard_ = &guard; }
  void note_batch() { ++batches_pulled_; }
  /// For a batch in deliver().
  std::size_t most_to_pull(std::size_t item_bytes) const;
  /// Fails the phase if there is no room. It may end this turn's deliveries.
  void set_aside_for_walk(Backlog::Entry entry);

 private:
  friend class relay::Updates;

  /// The item for which the program waits. It has a place in the backlog, but takes no room there.
  struct Waiting {
    Backlog::Entry entry;
    std::size_t entries_ahead = 0;
    bool is_started = false;
  };

  ConveyorFamily* family() final { return &updates_.family_; }
  Terms terms() const final;
  Obstacles obstacles() const final;
  void lift_precaution() final;
  Room keep_up(std::size_t allowance_bytes) final;

  virtual void begin(Ending ending) = 0;
  virtual Offer offer(Rank target, std::span<const std::byte> item) = 0;
  /// Offers items that lie end to end until one is refused, and returns the bytes that were taken.
  virtual std::size_t offer_series(Backlog::Entry /*items*/) { return 0; }
  /// Whether the item last offered waits for its target to make room for it.
  virtual bool needs_consent() const { return false; }
  virtual Status advance(bool no_more_pushes) = 0;
  /// Hands what has arrived to the handler.
  virtual void deliver() = 0;
  virtual bool may_have_arrivals() { return true; }
  /// Pulls what has arrived for set_aside(), and runs no code of the program's.
  virtual void set_arrivals_aside() = 0;
  virtual std::uint64_t items_pulled() const = 0;

  void send_from_program(Rank target, std::span<const std::byte> item);
  void send_from_handler(Rank target, std::span<const std::byte> item);
  bool is_mailbox() const { return reach_ == Reach::anywhere; }
  /// Whether this one's handler may pause until the other's overflow memory is empty. Such waits
  /// all point one way, so they form no circle.
  bool may_wait_for(const Chute& other) const {
    return is_mailbox() == other.is_mailbox() ? other.number_ < number_ : is_mailbox();
  }
  void brake_handler();
  /// The chute for whose overflow memory this one's handler waits, if any.
  const Chute* obstacle_to_handler() const;
  /// One with a large call, to which this one's handler has not added in this phase.
  const Chute* precaution() const;
  /// Lifts the stops on this one's handler that have ended, or that form a circle.
  void review_stops();
  /// For a handler that has added to this one's overflow memory.
  bool stops_handler_of(const Chute& sender) const {
    return sender.may_wait_for(*this) ? !backlog_.empty() : stop_.is_passed(backlog_.used_bytes());
  }
  /// Then even handlers that have added nothing wait, if they may, since theirs might not fit.
  bool holds_a_large_call() const {
    return !backlog_.may_grow() && !backlog_.empty() &&
           awaited_bytes_ > backlog_.capacity_bytes() / 16;
  }
  /// The chute on which a walk of this one's part is sending, if that holds enough arrivals. A
  /// walk that only polls may wait for anybody, and at its cap the part's own chute stands for
  /// that.
  const Chute* obstacle_to_walk() const;
  /// Raises the stops that wait for this one's items to leave, if they form a circle.
  void break_circle();
  /// Whether only an arrival would give it something to do.
  bool is_idle() const { return !waiting_ && backlog_.empty() && !holds_updates(); }
  /// Fails the phase if there is no room.
  bool add_to_backlog(Rank target, std::span<const std::byte> item);
  /// Fails the phase if the scratch file has lost the next item.
  bool pop_from_backlog();
  /// Whether a handler's item may leave before the one for which the program waits.
  bool may_pass_program(Rank target) const;
  std::optional<std::size_t> cap_bytes() const;
  void deliver_oldest(const std::function<void(Backlog::Entry)>& handle);
  void enqueue(Backlog::Entry entry, std::size_t most_memory_bytes, const char* meanwhile);
  /// No more should be pulled while the walk may be waiting for a paused process.
  bool is_walk_stopped() const;
  /// For a walk that is stopped: the running handler, if any, gets no more items meanwhile.
  void stop_handler_for_walk();
  /// The phase can't end before the walk does, nor the walk before the phase.
  void give_up_for_finish_in_walk();
  /// Returns whether none is left.
  bool continue_series();
  void drain_backlog();
  /// Whether a series or a holder keeps it open.
  bool holds_updates() const;
  void serve_holders(bool is_ending);
  void set_clearance(Clearance clearance);

  Updates& updates_;
  Clearance clearance_ = Clearance::none;
  ThreadGuard::Gate clear_gate_{thread_guard()};
  ThreadGuard::Gate flag_gate_{thread_guard()};
  WorkFlag work_flag_;
  std::uint64_t update_sum_ = 0;
  Reach reach_;
  std::uint64_t label_;
  /// What is left of the series that was started last.
  Backlog::Entry series_{};
  Backlog backlog_;
  /// They come before all that the conveyor still has.
  ArrivalQueue arrivals_;
  bool has_held_back_ = false;
  /// How many of them may wait beside a plain conveyor.
  std::size_t allowance_bytes_ = 0;
  const WalkGuard* walk_guard_ = nullptr;
  OverflowStop walk_stop_;
  /// Of those that have waited for a walk.
  std::size_t largest_entry_bytes_ = 0;
  std::uint64_t batches_pulled_ = 0;
  /// Counts the chutes that were made before this one.
  std::size_t number_ = 0;
  const KeptPart* kept_part_ = nullptr;
  std::function<void(StateStep)> at_step_of_state_;
  std::function<void(std::span<const std::byte>)> take_attachment_;
  std::vector<Holder*> holders_{&arrivals_};
  Status status_ = Status::done;
  /// What the last advance() was told.
  bool is_closed_ = true;
  /// It is closed, or only a holder keeps it open.
  bool wants_to_close_ = false;
  std::optional<Waiting> waiting_;
  /// Past this much overflow memory without a cap, a handler that can't wait for it slows down.
  std::size_t brake_bytes_ = 0;
  /// An item has left overflow memory since the brake last gave way.
  bool has_drained_ = false;
  /// What handlers that wait for this overflow memory may have in it.
  std::size_t awaited_bytes_ = 0;
  OverflowStop stop_;
  /// The chutes whose overflow memory this one's handler has added to, and now waits for.
  std::vector<Chute*> stopped_by_;
  /// The same for those whose parts it has updated in place while they were walked.
  std::vector<const Chute*> stopped_by_walks_of_;
  /// For this phase, by the other chute: whether the handler waits for any large call there. It
  /// does once it has added to that overflow memory, and does not once that has made a circle.
  std::map<const Chute*, bool> heeds_large_calls_;
};

}  // namespace relay::detail
