#include "conveyor/lookout.hpp"

#include <algorithm>
#include <utility>

#include "conveyor/station.hpp"

namespace relay {
namespace {

constexpr Duration look_interval = 2ms;
/// An epoch that never stands still may yet be waiting for a process that waits for room.
constexpr Duration longest_neglect = 100ms;
constexpr Duration idle_poll = 200ms;
constexpr Duration busy_poll = 100us;
/// Beyond a nap, a longer gap between two reviews was this process's own pause.
constexpr Duration longest_gap = 1s;
/// The first look changes the wait, which puts off the roll call that would bring relief. So
/// it comes after the first roll call has had its chance.
constexpr Duration time_before_a_network_look = 2500ms;
constexpr Duration long_standstill = 5s;

Duration patience_of(Lookout::Manner manner) {
  if (manner == Lookout::Manner::held_up) return look_interval;
  return manner == Lookout::Manner::free_to_push ? longest_neglect : 1s;
}

}  // namespace

Duration Lookout::while_connecting(Time now, bool is_containers) {
  // The others may have begun a phase without the container that is being made.
  for (Station* const station : generation_.stations) station->look_ahead();
  // No phase is open while a container is made, so those who have begun one can wait.
  if (!is_containers) {
    const Activity before = activity();
    tend(now);
    if (activity() != before) tending_moved_at_ = now;
  }
  if (generation_.wait_board.wants_survey()) survey(now);
  if (now >= reviewed_at_ + review_interval) review(now, /*is_making=*/true);
  return now < tending_moved_at_ + idle_poll ? busy_poll : idle_poll;
}

Lookout::Activity Lookout::activity() const {
  Activity sums;
  for (Station* const station : generation_.stations) {
    (station->is_containers() ? sums.of_containers : sums.plain) += station->engine().activity();
  }
  return sums;
}

Duration Lookout::look(Time now, Manner manner) {
  const Time last_look = std::exchange(looked_at_, now);
  const bool has_served = std::ranges::any_of(generation_.stations, [&](const Station* station) {
    return station->is_containers() && station->advanced_at() >= last_look;
  });
  const Activity before = std::exchange(activity_seen_, activity());
  if (activity_seen_ != before) moved_at_ = now;
  if (has_served || activity_seen_.of_containers != before.of_containers) served_at_ = now;

  const Duration patience = patience_of(manner);
  const bool is_stuck = now >= moved_at_ + patience;
  if (is_stuck ? !has_served : now >= served_at_ + std::max(patience, longest_neglect)) {
    tend(now);
    served_at_ = now;
    activity_seen_ = activity();
  }
  next_look_ = is_stuck ? now : now + look_interval;
  return is_stuck ? Duration::max() : moved_at_ + patience - now;
}

void Lookout::tend(Time now) {
  if (generation_.ledger.is_halted()) return;
  // A container may have two conveyors, and needs both to have begun.
  for (Station* const station : generation_.stations) station->pass_on(now);
  const Relief relief = generation_.wait_board.take_relief();
  for (Station* const station : generation_.stations) station->set_aside(now, relief);
}

void Lookout::survey(Time now) {
  auto queues = std::make_shared<QueueSurvey>();
  for (Station* const station : generation_.stations) station->add_to(*queues);
  generation_.wait_board.post_survey({std::move(queues), now});
}

void Lookout::review(Time now, bool is_making) {
  const Time last_review = std::exchange(reviewed_at_, now);
  // What a neglected conveyor has sent would have arrived without it, but for a lost connection.
  for (Station* const station : generation_.stations) {
    if (station->advanced_at() < now) station->mend_links(now);
  }
  // The others may have taken up a spare conveyor, or kept a container, that this process has not.
  if (std::ranges::any_of(generation_.stations, &Station::is_laid_up)) {
    for (Station* const station : generation_.stations) {
      if (!station->is_unfinished()) station->look_ahead();
    }
  }
  using enum detail::CallerKind;
  const std::optional<detail::CallerKind> caller = std::exchange(caller_, std::nullopt);
  const bool is_blocked = is_making || caller == awaits_the_end || caller == awaits_items;
  Wait wait{.conveyors_made = conveyors_made_,
            .is_making = is_making,
            .is_blocked = is_blocked,
            .awaits_items = !is_making && caller == awaits_items};
  const Activity before = std::exchange(activity_reviewed_, activity());
  if (activity_reviewed_ != before) unmoved_since_ = now;
  const bool looks_at_network = is_blocked && now >= unmoved_since_ + time_before_a_network_look;
  for (Station* const station : generation_.stations)
    wait.stances.push_back(station->take_stance(looks_at_network));
  const Duration gap = now - last_review;
  const bool was_running = gap < std::exchange(longest_nap_, {}) + longest_gap;
  const bool is_still = activity_reviewed_ == before && wait == wait_;
  if (!(was_running && is_still)) still_since_ = now;
  wait_ = std::move(wait);

  // Other waits matter only to the log.
  const bool is_news = now > still_since_ + (wait_.is_held_up() ? 0s : long_standstill);
  if (is_news) generation_.wait_board.post({{wait_, still_since_, now}});
  if (std::exchange(has_posted_, is_news) && !is_news) generation_.wait_board.post(std::nullopt);
}

}  // namespace relay
