// A porter is one hop of a conveyor in one process: links to a fixed set of peers, and a window of
// room on each. It does no I/O of its own and reads no clock.
//
// Each porter owns its links, and an item waits only for room on the next hop. So every wait points
// forward, toward a process that pulls, and no circle of waits can form.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "gateway/gateway.hpp"
#include "link/link.hpp"
#include "porter/flush_policy.hpp"
#include "porter/link_subset.hpp"
#include "porter/narrowing.hpp"
#include "porter/stage.hpp"
#include "relay/base/window.hpp"
#include "route/routes.hpp"

namespace relay {

struct FaultyLink {
  Rank peer = 0;
  LinkFault fault = LinkFault::none;
};

/// What one link has done since somebody last cleared this.
struct LinkLoad {
  std::uint64_t sent_bytes = 0;
  /// It had no room when it was last asked for some.
  bool is_full = false;
};

class Porter {
 public:
  /// links[i] leads to routes.peers[i], or is routes.by_lanes.lanes[i].
  Porter(HopRoutes routes, LinkSet links, const FlushPolicy& policy);

  void begin(std::uint64_t epoch, std::size_t item_bytes);
  /// For what it sends from now on. It reads packed blocks either way.
  void set_packing(bool is_on);
  /// Call at the start of each turn.
  void set_time(Time now);

  // Sending.

  /// Lends them to a writer that keeps no count, so that taken() has to look at each.
  detail::WriteWindow* windows() {
    are_windows_lent_ = true;
    return windows_.data();
  }
  /// Nothing is written from now until the next windows().
  void take_windows_back();
  /// For sort_onto(), whose caller does the counting.
  detail::WriteWindow* windows_to_sort_onto() { return windows_.data(); }
  std::size_t record_bytes() const { return cargo_.record_bytes; }
  /// Sends what a window holds and opens a new one. Returns whether there is room now.
  bool renew_window(std::size_t link);
  bool has_room(std::size_t link) const {
    const detail::WriteWindow& window = windows_[link];
    return window.next < window.end || window.next < window.narrow_end;
  }
  /// For an item that detail::try_write() has turned down. The window must have room by now.
  void write_pair(detail::Turn turn, detail::WordPair item);
  /// Whether so much has been written since the last flush() that the neighbours may be waiting for
  /// this process to read. On a shared core they have other things to do.
  bool has_had_its_turn() const;
  /// Sends every window, or if more items are coming, those that have waited enough. Returns when
  /// to call again at the latest.
  Time flush(bool is_more_coming);
  /// Call at the end of each turn, to move bytes and credit between nodes. It returns the same.
  Time serve();
  /// See Gateway::mend(). Returns when to call again if no stream stirs.
  Time mend(Time now);
  /// Sends every window, and leaves nothing to a timer: the caller may not be back for a while.
  void flush_now();
  /// Items written to this porter, over all epochs.
  std::uint64_t taken() const { return are_windows_lent_ ? count_taken() : taken_; }
  /// Changes whenever anything is sent, received or passed on.
  std::uint64_t activity() const;

  // Receiving.

  /// Moves what has arrived onto the next hop, as far as there is room.
  void forward_to(Porter& next);
  /// The same, but what `self`, this process, has sent to itself waits for nothing except room.
  void forward_now(Porter& next, Rank self);
  /// On the last hop: gives up the records that have been pulled, and points `pull` at more.
  /// Returns false if there are none, and once in a while regardless, so that a caller who pulls
  /// until there is nothing left still gets round to forwarding.
  bool next_arrivals(detail::PullState& pull);
  /// Gives up the records that have been pulled, and empties `pull`.
  void release_arrivals(detail::PullState& pull);
  /// Records in `pull` that have been pulled and not yet given up.
  std::size_t pulled_from(const detail::PullState& pull) const;
  /// Whether a peer is in the middle of a stream to this porter, or the last forward_to() left some
  /// items behind.
  bool expects_more() const { return has_left_some_ || now_ < expects_more_until(); }
  /// A peer that has said that more is coming may be paused, so that counts only for a while.
  Time expects_more_until() const;
  /// Items forwarded or given up, over all epochs.
  std::uint64_t passed_on() const { return passed_on_; }

  bool has_arrivals();
  /// Not with lanes.
  bool has_arrivals(std::size_t link);
  /// The link of the next hop that last had no room for this one's first item, if any.
  std::optional<std::size_t> awaited_link(std::size_t link) const { return awaited_links_[link]; }
  const LaneRoutes& lane_routes() const { return routes_.by_lanes; }
  /// Whether any item is waiting in this process, to leave or to be taken.
  bool holds_items();
  std::optional<FaultyLink> find_fault();
  std::span<const std::unique_ptr<Link>> links() const { return links_; }
  std::span<const Rank> peers() const { return routes_.peers; }
  bool has_gateway() const { return gateway_ != nullptr; }
  LinkTraffic traffic() const { return gateway_ ? gateway_->traffic() : LinkTraffic{}; }
  /// By peer.
  std::span<LinkLoad> loads() { return loads_; }

 private:
  struct Outgoing {
    std::byte* window_start = nullptr;
    /// When flush() first saw something in the window.
    Time waiting_since = never;
    /// When the link began to hold full blocks back.
    Time held_since = never;
    /// The peer has been told that more is coming.
    bool has_promised_more = false;
    /// The link has adopted a part-filled block, which stands in for a window.
    bool has_adopted = false;
    /// Set while the window is on the link's stage.
    Stage* stage = nullptr;
    // Of the window.
    Form form;
    std::size_t escapes = 0;
  };

  bool has_lanes() const { return !routes_.by_lanes.lanes.empty(); }
  LinkLoad& load_of(std::size_t link) {
    return loads_[has_lanes() ? routes_.by_lanes.lanes[link].gateway : link];
  }
  bool has_unsent(std::size_t link) const {
    return outgoing_[link].has_adopted || filled_bytes(link) > 0;
  }
  std::uint64_t count_taken() const;
  void note_opened(std::size_t link);
  std::size_t filled_bytes(std::size_t link) const;
  std::size_t filled_items(std::size_t link) const;
  void move_window(std::size_t link, std::span<std::byte> room);
  /// Moves on to the next window within the same room, if the link has a stage.
  bool refill_window(std::size_t link);
  void send_window(std::size_t link, SendReason reason);
  void count_sent(std::size_t link, std::size_t bytes, std::size_t items);
  void close_window(std::size_t link, SendReason reason, Holding holding);
  Time send_overdue_windows();
  /// When a window and some held blocks that have waited since then are overdue.
  Time due_time(Time waiting_since, Time held_since, Duration window_wait) const;
  void press_held_tails();
  /// Returns when to call again.
  Time wake_writers();
  /// Also notes whether the peer has more.
  std::span<const std::byte> peek(std::size_t link);
  void begin_links();
  /// Whether nothing has been sent either way in this epoch, so that no link needs a look.
  bool is_dormant();
  bool is_time_to_read();
  std::span<const std::byte> find_arrivals();
  /// Takes records from the link whose turn it is, and leaves them in widened_.
  std::span<const std::byte> take_widened(std::span<const std::byte> records);
  void release(std::size_t link, const Moved& moved);
  /// With lanes: hands their blocks to the links of the next hop, which always take them.
  void forward_blocks(Porter& next);
  void adopt(std::size_t link, const LaneIntake::Delivery& delivery);
  bool forward_link(std::size_t link, Porter& next);
  std::size_t link_after(std::size_t link) const {
    return link + 1 == links_.size() ? 0 : link + 1;
  }

  HopRoutes routes_;
  std::unique_ptr<Gateway> gateway_;
  std::shared_ptr<SharedPool> pool_;
  /// If this hop has lanes, or the one before it.
  std::shared_ptr<LaneIntake> intake_;
  std::vector<std::unique_ptr<Link>> links_;
  FlushPolicy policy_;
  Time now_{};
  Cargo cargo_{.record_bytes = 1};
  bool is_packing_ = true;
  FormChooser chooser_;

  std::vector<detail::WriteWindow> windows_;
  /// By link: the address that its window's `next` would have if nothing had been written. There
  /// may be hundreds of links, so what every turn reads is kept together.
  std::vector<std::uintptr_t> origins_;
  std::vector<Outgoing> outgoing_;
  std::vector<LinkLoad> loads_;
  /// By link, and null for those that are written directly.
  std::vector<std::unique_ptr<Stage>> stages_;
  /// Links within the node begin an epoch only once it has a use for them.
  bool have_links_begun_ = true;
  bool are_windows_lent_ = false;
  /// Valid unless the windows are lent.
  std::uint64_t taken_ = 0;
  std::size_t open_windows_ = 0;
  std::size_t open_escapes_ = 0;
  /// Those with a window, a promise of more or blocks held back.
  LinkSubset busy_links_;
  /// Those with a window in which flush() has seen nothing yet.
  LinkSubset newly_opened_;
  /// No later than any of Outgoing's times of these names. Only a search for the overdue raises
  /// them.
  Time first_waiting_since_ = never;
  Time first_held_since_ = never;
  /// Since the last flush().
  std::size_t sent_in_turn_bytes_ = 0;
  /// Nothing has been written, and no more promised, since all windows last left.
  bool is_flushed_ = true;
  /// A link may hold back the end of a stream for the ends of others, until then.
  Time tails_due_ = never;
  std::uint64_t sent_items_ = 0;

  /// A link that has moved goes to the back. So one that waits for room on the next hop comes
  /// before all that have had some since.
  std::vector<std::size_t> forwarding_order_;
  std::vector<std::optional<std::uint16_t>> awaited_links_;
  /// Of this hop: the last for which renew_window() found no room.
  std::optional<std::uint16_t> refused_link_;
  /// For forward_to() alone, which must not allocate.
  std::vector<std::size_t> moved_links_;
  /// The link whose turn it is to be pulled from. Taking turns keeps any sender from starving.
  std::size_t reading_link_ = 0;
  /// It has more of what was last peeked, and is to be pulled from again.
  bool keeps_its_turn_ = false;
  /// Some link has pressed for it, and there may be more to pull.
  bool is_reading_ = false;
  /// By link: until when its peer is believed to have more.
  std::vector<Time> more_until_;
  int links_with_more_ = 0;
  bool has_left_some_ = false;
  /// When to wake the writers that were left asleep in favour of another.
  Time passed_over_due_ = never;
  /// Since the last find_fault().
  bool has_peeked_ = false;
  const std::byte* arrivals_start_ = nullptr;
  /// A pull reads only wide records. So on the last hop, narrow ones are widened into this buffer.
  std::vector<std::byte> widening_buffer_;
  /// Those in it that have not been given up. They came from reading_link_.
  std::span<const std::byte> widened_;
  /// Since the last flush(). If the first pull after it could be refused, a nap might follow.
  std::size_t pulled_in_turn_bytes_ = 0;
  std::uint64_t passed_on_ = 0;
};

}  // namespace relay
