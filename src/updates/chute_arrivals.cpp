// A chute's rules for arrivals that can't be handled yet: how many may wait, and what fails if more
// come.
#include <algorithm>
#include <string>

#include "conveyor/allowance.hpp"
#include "os/text.hpp"
#include "relay/updates/detail/chute.hpp"

namespace relay::detail {
namespace {

/// With the block that is being filled, this is less than the first allowance.
constexpr std::size_t memory_beside_a_conveyor = std::size_t{6} << 20;
/// An even walk holds about as many arrivals as it sends, and should meet no disk unless they are
/// millions.
constexpr std::size_t memory_in_a_walk = std::size_t{64} << 20;
/// In place of an entry's sender.
constexpr Rank attachment_mark = -1;

}  // namespace

std::optional<std::size_t> Chute::cap_bytes() const {
  return backlog_.may_grow() ? std::nullopt : std::optional{backlog_.capacity_bytes()};
}

void Chute::allow_merging(const MergeRule& rule) {
  if (!cap_bytes()) arrivals_.allow_merging(rule);
}

Room Chute::keep_up(std::size_t allowance_bytes) {
  if (updates_.has_given_up_) return Room::none;
  // A cap takes the place of the first allowance, and grows as that would.
  const std::size_t first_bytes = Allowance{}.bytes();
  allowance_bytes_ = cap_bytes().value_or(first_bytes) + (allowance_bytes - first_bytes);
  try {
    set_arrivals_aside();
    // An item that is half sent holds room at its target, for which others may wait.
    drain_backlog();
    serve_holders(/*is_ending=*/false);
  } catch (...) {
    updates_.give_up_for_exception("met an error while it moved updates");
    throw;
  }
  if (may_set_aside()) return Room::left;
  return arrivals_.is_full() ? Room::none : Room::not_within_the_allowance;
}

bool Chute::may_set_aside() const {
  return !updates_.has_given_up_ && !arrivals_.is_full() &&
         (arrivals_.queued_bytes() < allowance_bytes_ || arrivals_.may_merge());
}

std::size_t Chute::most_to_set_aside(std::size_t item_bytes) const {
  if (arrivals_.may_merge()) return SIZE_MAX;
  std::size_t bytes = allowance_bytes_ - arrivals_.queued_bytes();
  if (cap_bytes()) bytes = std::min(bytes, Spool::small_block_bytes);
  return std::max<std::size_t>(bytes / item_bytes, 1);
}

void Chute::set_aside(Backlog::Entry entry) {
  if (arrivals_.may_merge() && arrivals_.queued_bytes() >= allowance_bytes_) {
    arrivals_.start_merging();
  }
  enqueue(entry, memory_beside_a_conveyor,
          "waited for a plain conveyor. Call serve() meanwhile, or finish() first");
}

void Chute::set_aside_for_walk(Backlog::Entry entry) {
  if (updates_.has_given_up_) return;
  if (is_closed_) return give_up_for_finish_in_walk();
  largest_entry_bytes_ = std::max(largest_entry_bytes_, entry.item.size());
  enqueue(entry, memory_in_a_walk, "walked their container. Send fewer in one phase");
  if (arrivals_.is_full()) {
    return updates_.give_up(
        Reason::overflow,
        concat("was sent more updates of a container, while it walked that, than fit in ",
               backlog_.capacity_bytes(),
               " bytes, and no disk has room for more of them. Raise overflow_bytes, set TMPDIR to "
               "a disk that is less than half full, or walk a copy of local()"));
  }
  if (is_walk_stopped()) stop_handler_for_walk();
}

void Chute::stop_handler_for_walk() {
  updates_.should_handler_yield_ = true;
  Chute* const sender = updates_.handling_;
  if (sender == nullptr || sender == this) return;
  std::vector<const Chute*>& stops = sender->stopped_by_walks_of_;
  if (std::ranges::find(stops, this) == stops.end()) stops.push_back(this);
}

void Chute::hold_back_attachment(std::span<const std::byte> bytes) {
  if (bytes.size() > UINT32_MAX)
    throw MisuseError("update_here: a message of over 4 GiB can't wait for an iteration's end");
  const ThreadGuard::Entry entry{thread_guard()};
  if (entry && admit_updates_in_place()) set_aside_for_walk({attachment_mark, bytes});
}

void Chute::enqueue(Backlog::Entry entry, std::size_t most_memory_bytes, const char* meanwhile) {
  if (updates_.has_given_up_ || arrivals_.push(entry, most_memory_bytes)) return;
  const std::size_t queued_bytes = arrivals_.queued_bytes();
  // First, since the message takes memory too.
  arrivals_.clear();
  updates_.give_up_for_memory(concat("the system refused more than ", queued_bytes,
                                     " bytes for updates that came while it ", meanwhile));
}

void Chute::give_up_for_finish_in_walk() {
  updates_.give_up(Reason::misuse,
                   "called finish() inside a container's for_each() or while it held an iterator, "
                   "and that container's updates wait for the end of those. End the walk first");
}

bool Chute::deliver_set_aside(const std::function<void(Backlog::Entry)>& handle) {
  constexpr int most_in_a_turn = 16384;
  notes().has_worked = true;
  const auto may_go_on = [this] { return !should_yield() && !is_walked(); };
  for (int count = 0; count < most_in_a_turn && has_set_aside() && may_go_on(); ++count) {
    deliver_oldest(handle);
  }
  return !has_set_aside() && !should_yield();
}

void Chute::deliver_all_set_aside(const std::function<void(Backlog::Entry)>& handle) {
  while (has_set_aside()) deliver_oldest(handle);
}

void Chute::deliver_oldest(const std::function<void(Backlog::Entry)>& handle) {
  walk_stop_.fall(0);
  const std::optional<Error> error = arrivals_.pop([&](Backlog::Entry entry) {
    entry.target == attachment_mark ? take_attachment_(entry.item) : handle(entry);
  });
  has_held_back_ = has_held_back_ && has_set_aside();
  if (!error) return;
  arrivals_.clear();
  updates_.give_up(Reason::aborted, concat("lost updates that it had set aside: ", error->what()));
}

bool Chute::is_walk_stopped() const {
  return is_walked() && walk_stop_.is_passed(arrivals_.queued_bytes());
}

/// A stop comes only between two batches, so one must not take all the room.
std::size_t Chute::most_to_pull(std::size_t item_bytes) const {
  const std::optional<std::size_t> cap = cap_bytes();
  if (!cap || !is_walked()) return SIZE_MAX;
  const std::size_t used_bytes = arrivals_.queued_bytes();
  const std::size_t bytes = used_bytes > *cap ? Spool::small_block_bytes : (*cap - used_bytes) / 2;
  return std::max<std::size_t>(bytes / item_bytes, 1);
}

const Chute* Chute::obstacle_to_walk() const {
  if (!is_walk_stopped()) return nullptr;
  const std::optional<std::size_t> cap = cap_bytes();
  // The next batch may be larger than any so far.
  const bool is_at_cap =
      cap && arrivals_.queued_bytes() + std::max(2 * largest_entry_bytes_, *cap / 64) > *cap;
  return updates_.sending_ == nullptr && is_at_cap ? this : updates_.sending_;
}

}  // namespace relay::detail
