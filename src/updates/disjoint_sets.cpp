#include "relay/updates/disjoint_sets.hpp"

#include <functional>
#include <span>
#include <vector>

#include "os/text.hpp"
#include "updates/label_of_sets.hpp"

namespace relay {
namespace {

constexpr std::uint64_t usual_asks = 1024;
constexpr std::uint64_t short_walk = 16;
constexpr std::uint64_t most_resting_per_member = 8;
constexpr std::uint64_t longest_lap = (1 << 16) - 1;
constexpr std::uint64_t most_laps = (1 << 14) - 1;

/// All may ask one process, whose answers should then fit in half of a cap.
std::uint64_t most_open_asks(const Job& job, const UpdateOptions& options) {
  constexpr std::uint64_t answer_bytes = 24;
  const std::uint64_t share_bytes = options.overflow_bytes.value_or(SIZE_MAX) / 2 / job.size();
  return std::clamp<std::uint64_t>(share_bytes / answer_bytes, 1, usual_asks);
}

}  // namespace

DisjointSets::DisjointSets(Updates& updates, std::uint64_t size, const UpdateOptions& options)
    : updates_(updates),
      drops_(updates, size, detail::with_label_of_sets(options)),
      parents_drops_(updates, drops_, options),
      links_(
          updates, [this](Link link, Rank /*from*/) { handle(link); }, options),
      all_(updates.job(), options.conveyor),
      most_asks_(most_open_asks(updates.job(), options)),
      lap_steps_(std::min(64 + 4 * (size / updates.job().size() / most_asks_), longest_lap)) {
  detail::StoredType type = drops_.kept_part().stored_type();
  type.operation = detail::operation_of_sets;
  drops_.kept_part().stored_type = [type] { return type; };
  // A flatten changes no set, so finish() may come between a commit and a resumable phase.
  drops_.kept_part().is_changed_only_by_updates = true;
  drops_.kept_part().updates_sent = [this] { return links_.statistics().pushed; };
}

void DisjointSets::handle(Link link) {
  switch (link.kind) {
    case joins:
      return follow(link);
    case starts_round:
      if (link.laps > 0) return want_round(link.laps);
      is_resuming_ = false;
      return resume_walks();
    case asks_for_parent:
      return give_parent(link);
    default:
      return take_grandparent(link);
  }
}

/// The upper end takes the lower of two parents, and has those joined.
void DisjointSets::follow(Link link) {
  std::uint64_t& drop = *drops_.local().find(link.upper);
  const Member parent = link.upper - drop;
  const Member lower = link.lower;
  drop = link.upper - std::min(parent, lower);
  if (parent == link.upper || parent == lower) return;
  count_step(link);
  link.upper = std::max(parent, lower);
  link.lower = std::min(parent, lower);
  if (link.steps > short_walk && is_in_round() &&
      resting_walks_.size() < most_resting_per_member * drops_.local().size()) {
    return resting_walks_.push_back(link);
  }
  links_.send(owner(link.upper), link);
}

/// A few at a time. The item that calls for the next few also keeps the phase from ending.
void DisjointSets::resume_walks() {
  if (is_in_round() || is_resuming_) return;
  for (std::uint64_t count = 0; count < most_asks_ && !resting_walks_.empty(); ++count) {
    links_.send(owner(resting_walks_.back().upper), resting_walks_.back());
    resting_walks_.pop_back();
  }
  is_resuming_ = !resting_walks_.empty();
  if (is_resuming_) links_.send(updates_.job().rank(), {.laps = 0, .kind = starts_round});
}

/// Members that were joined in order make a deep tree, in which a join takes a trip for each. So a
/// round halves all depths whenever long walks have cost about as much as it does: in the trips of
/// one walk, or in the items of many.
void DisjointSets::count_step(Link& link) {
  if (++link.steps == lap_steps_) {
    link.steps = 0;
    if (link.laps < most_laps) want_round(++link.laps);
  } else if (link.steps > short_walk && ++long_steps_ > 4 * drops_.local().size() + usual_asks) {
    want_round(std::min(rounds_done_ + 1, most_laps));
  }
}

/// The news spreads over a binary tree of the ranks.
void DisjointSets::want_round(std::uint64_t round) {
  if (round <= rounds_wanted_) return;
  rounds_wanted_ = round;
  long_steps_ = 0;
  const Rank self = updates_.job().rank();
  for (const Rank next : {(self - 1) / 2, 2 * self + 1, 2 * self + 2}) {
    if (next < updates_.job().size()) links_.send(next, {.laps = round, .kind = starts_round});
  }
  continue_round();
}

void DisjointSets::continue_round() {
  const std::span<const std::uint64_t> drops = drops_.local().values();
  for (; rounds_done_ < rounds_wanted_; ++rounds_done_) {
    for (; next_to_ask_ < drops.size() && open_asks_ < most_asks_; ++next_to_ask_) {
      const Member member = drops_.local().key_of(next_to_ask_);
      const Member parent = member - drops[next_to_ask_];
      if (parent == member || parent == known_root_) continue;
      ++open_asks_;
      links_.send(owner(parent), {.upper = member, .lower = parent, .kind = asks_for_parent});
    }
    if (open_asks_ > 0) return;
    next_to_ask_ = 0;
    known_root_.reset();
  }
  resume_walks();
}

/// The answer has made no step if it comes from a root.
void DisjointSets::give_parent(Link ask) {
  const std::uint64_t drop = *drops_.local().find(ask.lower);
  links_.send(owner(ask.upper), {.upper = ask.upper,
                                 .steps = drop == 0 ? 0U : 1U,
                                 .lower = ask.lower - drop,
                                 .kind = gives_parent});
}

/// If the member has got another parent meanwhile, that is being joined to the one that it asked.
void DisjointSets::take_grandparent(Link answer) {
  std::uint64_t& drop = *drops_.local().find(answer.upper);
  drop = std::max<std::uint64_t>(drop, answer.upper - answer.lower);
  if (answer.steps == 0) known_root_ = Member{answer.lower};
  --open_asks_;
  continue_round();
}

Status DisjointSets::finish() {
  const Status joined = updates_.finish();
  lowest_.reset();
  rounds_wanted_ = rounds_done_ = 0;
  resting_walks_.shrink_to_fit();
  if (joined == Status::failed || flatten() == Status::failed) return Status::failed;
  lowest_.emplace(drops_.local()).for_each([](Member member, Member& drop) {
    drop = member - drop;
  });
  return Status::done;
}

/// Each round halves the depth of every tree.
Status DisjointSets::flatten() {
  for (std::optional<int> changes = 1; changes != 0;) {
    drops_.local().for_each(
        [&](Member member, std::uint64_t drop) { parents_drops_.ask(member - drop); });
    // After a collective that failed, this fails too, and Updates::failure() then says why.
    if (updates_.finish() == Status::failed || !changes) return Status::failed;
    const std::vector<std::uint64_t> further = parents_drops_.take_answers();
    const std::span<std::uint64_t> drops = drops_.local().values();
    std::ranges::transform(drops, further, drops.begin(), std::plus{});
    changes = all_.all_reduce(std::ranges::any_of(further, std::identity{}) ? 1 : 0);
  }
  return Status::done;
}

const ArrayPart<DisjointSets::Member>& DisjointSets::local() const {
  if (lowest_) return *lowest_;
  const Job& job = updates_.job();
  throw MisuseError(concat("rank ", job.rank(), " (on ", job.host_of(job.rank()),
                           ") read disjoint sets that are not finished. Call their own finish(), "
                           "and check that it is done"));
}

}  // namespace relay
