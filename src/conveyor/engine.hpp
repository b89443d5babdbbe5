// Runs a conveyor's epochs in one process: a chain of porters, and the endgame beside it. It knows
// links only by their seam and takes the time as an argument, so the simulator runs it unchanged.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "conveyor/wave_links.hpp"
#include "endgame/endgame.hpp"
#include "porter/porter.hpp"
#include "relay/base/statistics.hpp"
#include "route/routes.hpp"
#include "route/tree.hpp"

namespace relay {

class Engine {
 public:
  using MakeLinks = std::function<LinkSet(int hop, std::span<const Rank> peers)>;

  /// Calls `make_links` once for each hop, and for LinkId::tree.
  Engine(Ledger& ledger, ConveyorId conveyor, Rank self, Routes routes, const TreePosition& tree,
         const MakeLinks& make_links, const FlushPolicy& policy = {});
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  /// In the middle of an epoch, this fails the job: the others would wait for ever.
  ~Engine();

  /// Where the inline push and pull keep their state. Call again if that moves.
  void attach(detail::PushState& push, detail::PullState& pull);
  void set_packing(bool is_on);
  /// See Link::set_in_background().
  void set_in_background(bool is_in_background);

  // The operations of relay/conveyor_base.hpp. Misuse throws MisuseError.
  void begin(std::size_t item_bytes, Ending ending);
  Status advance(bool no_more_pushes, Time now);
  void flush(Time now);
  bool admit_push(Rank target);
  /// Afterwards, look the window up in the push state again.
  bool renew_window(std::size_t link);
  bool push_pair(detail::Turn turn, detail::WordPair item);
  bool next_arrivals();
  void unpull();
  void set_revision(Revision revision) { revision_ = revision; }
  void set_update_sum(const std::uint64_t* sum) { update_sum_ = sum; }
  void give_notice(Revision revision);
  /// Its epochs count the followers' items as their own. The followers must be open meanwhile.
  void lead(std::vector<const Engine*> followers) { followers_ = std::move(followers); }
  void dismiss(const Engine& follower) { std::erase(followers_, &follower); }
  /// Between epochs: whether a neighbour in the tree has begun the next. If that was with an
  /// earlier revision than this one's, the job fails.
  bool look_ahead();
  void note_wait_elsewhere() { is_waiting_elsewhere_ = is_streaming_; }
  /// The caller has got on with items that it had pulled earlier.
  void note_work() { ++work_noted_; }
  /// Moves items for a caller that waits elsewhere, and takes no part in the endgame. Between
  /// epochs, it opens the links for the next, whose items may then be pushed and pulled.
  void pass_on(std::size_t item_bytes, Time now);
  /// Gets links through the loss of their connections. Both advance() and pass_on() do it, and it
  /// may be done at any other time, for a conveyor that the program is neglecting.
  void mend_links(Time now);
  /// See Link::part_with_connection(). The destructor does it too.
  void part_with_connections();

  bool has_failed() const { return phase_ == Phase::failed; }
  bool has_voted() const { return endgame_.has_voted(); }
  bool awaits_outcome() const { return is_running() && has_voted(); }
  std::uint64_t epochs_done() const { return epochs_done_; }
  /// Whether a push was refused between the last two calls of advance(), or a stream of them was
  /// held up elsewhere.
  bool is_congested() const { return is_congested_; }
  /// Whether the end is not near: a neighbour is in the middle of a stream to this process, or
  /// deliveries may push and have not stopped for two waves.
  bool expects_more() const;
  /// Whether the caller could have pulled more before the last advance(), and did not.
  bool leaves_arrivals() const { return leaves_arrivals_; }
  /// Changes whenever anything is pushed, forwarded or pulled, or a wave moves.
  std::uint64_t activity() const;
  /// When advance() has something to do even if no link stirs.
  Time deadline() const { return deadline_; }
  /// The counts that the engine keeps; the rest is left zero.
  Statistics statistics() const;
  std::uint64_t pushed() const { return porters_.front().taken(); }
  std::uint64_t pulled() const;
  std::vector<Link*> links() const;
  /// Of the links that carry items.
  Transit transit() const;
  std::size_t first_link_to(Rank target) const { return first_turns_[target].link; }
  std::span<Porter> porters() { return porters_; }

 private:
  enum class Phase { unused, open, closed, done, failed };
  enum class NeededLinks { none, parent, all };

  bool is_running() const { return phase_ == Phase::open || phase_ == Phase::closed; }
  std::uint64_t passed_on() const;
  /// Items that this process has pushed or forwarded, over all epochs.
  std::uint64_t carried() const;
  /// With the followers'.
  Tally tally() const;
  bool has_carried_items() const { return carried() != carried_before_epoch_; }
  /// Whether the caller has just put an item back.
  bool has_unpulled() const { return pulled() == pulled_after_unpull_; }
  void open_links(std::size_t item_bytes);
  void allow_pushes(bool are_allowed);
  void shut_windows();
  void set_phase(Phase phase);
  void note_closing(bool no_more_pushes);
  void reopen();
  bool is_caller_streaming(Time now);
  bool may_have_items_to_move() const;
  void move_items(Time now, bool is_caller_streaming);
  void run_endgame(Time now);
  NeededLinks needed_links() const;
  void report_faults();
  Status end_epoch(Status outcome);

  Ledger& ledger_;
  ConveyorId conveyor_;
  Rank self_;
  FlushPolicy policy_;
  bool are_routes_direct_;
  std::vector<detail::Turn> first_turns_;
  std::vector<Porter> porters_;
  /// These have no room. They stand in for the first porter's from each advance() until a push is
  /// accepted, so a turn without one need not count what the windows hold.
  std::vector<detail::WriteWindow> shut_windows_;
  WaveLinks waves_;
  Endgame endgame_;
  std::vector<const Engine*> followers_;
  /// The client's, which is sure to exist only during an epoch.
  const std::uint64_t* update_sum_ = nullptr;
  detail::PushState* push_ = nullptr;
  detail::PullState* pull_ = nullptr;

  Phase phase_ = Phase::unused;
  Epoch epoch_ = 0;
  /// Set while the links are in an epoch that has not begun here: passed_on() as they opened.
  std::optional<std::uint64_t> opened_early_at_;
  std::uint64_t work_noted_ = 0;
  Ending ending_ = Ending::when_closed;
  Revision revision_ = 0;
  Time deadline_ = never;
  /// As the links have been told.
  NeededLinks needed_links_ = NeededLinks::none;
  /// As of the last advance(true).
  std::uint64_t pulled_when_closed_ = 0;
  /// As of the last unpull(), to catch a second in a row.
  std::optional<std::uint64_t> pulled_after_unpull_;
  std::uint64_t pulled_by_last_tally_ = 0;
  std::uint64_t pulled_by_tally_before_last_ = 0;
  std::uint64_t refused_ = 0;
  std::uint64_t refused_by_last_advance_ = 0;
  bool is_congested_ = false;
  bool has_asked_for_arrivals_ = false;
  bool leaves_arrivals_ = false;
  // What is_caller_streaming() goes by.
  bool has_asked_for_room_ = false;
  bool is_streaming_ = false;
  bool is_waiting_elsewhere_ = false;
  std::uint64_t pushed_by_last_advance_ = 0;
  std::uint64_t pushed_by_last_flush_ = 0;
  Time streaming_until_{};
  int empty_turns_left_ = 0;
  std::uint64_t epochs_done_ = 0;
  std::uint64_t carried_before_epoch_ = 0;
};

}  // namespace relay
