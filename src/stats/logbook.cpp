#include "stats/logbook.hpp"

#include <algorithm>
#include <iterator>

namespace relay::insight {
namespace {

/// Less than this is left only when the process was busy with another conveyor.
constexpr Microseconds shortest_absence = 100'000;

TimeSpent divide(Microseconds time, const Sample& sample) {
  if (sample.was_away) return {.away = time};
  const Microseconds blocked = std::min(in_microseconds(sample.idleness.blocked), time);
  const Microseconds waiting = std::min(in_microseconds(sample.idleness.waiting), time - blocked);
  return {.working = time - blocked - waiting, .blocked = blocked, .waiting = waiting};
}

}  // namespace

Microseconds in_microseconds(Duration duration) {
  return static_cast<Microseconds>(std::max(duration, Duration::zero()) / 1us);
}

Logbook::Logbook(bool keeps_history)
    : keeps_history_(keeps_history),
      opening_date_(in_microseconds(std::chrono::system_clock::now().time_since_epoch())) {}

Logbook::Page& Logbook::open_page(int generation, ConveyorId conveyor,
                                  std::function<void()> catch_up) {
  const std::scoped_lock lock{mutex_};
  return pages_.emplace_back(generation, conveyor, std::move(catch_up));
}

void Logbook::catch_up() {
  // No other thread changes the list, and each record takes the lock.
  for (const Page& page : pages_) {
    if (page.catch_up_) page.catch_up_();
  }
}

void Logbook::close_page(const Page& page) {
  const std::scoped_lock lock{mutex_};
  counts_ += page.unsampled();
  pages_.remove_if([&](const Page& other) { return &other == &page; });
}

void Logbook::record(Page& page, const Sample& sample) {
  // Nobody knows what the queues did while the process was not looking.
  const Microseconds full = sample.was_away ? 0 : in_microseconds(sample.to - sample.from);
  const std::scoped_lock lock{mutex_};
  counts_ += sample.counts;
  page.set_unsampled(0, 0);
  page.queues_.resize(sample.links.size());
  for (std::size_t index = 0; index < sample.links.size(); ++index) {
    const LinkSample& link = sample.links[index];
    Queue& queue = page.queues_[index];
    if (link.is_full) queue = {link.hop, link.peer, queue.full + full};
  }
  if (keeps_history_) add_to_history(sample, full);
}

void Logbook::record(Incident incident, Time now) {
  const std::scoped_lock lock{mutex_};
  if (!incidents_.empty() && incidents_.back().generation >= incident.generation) return;
  if (incidents_.size() == Account::max_incidents) incidents_.erase(incidents_.begin());
  incident.noticed = date_of(now);
  incidents_.push_back(std::move(incident));
}

Reading Logbook::reading(int generation, Time now) const {
  const std::scoped_lock lock{mutex_};
  Reading reading{
      .generation = generation, .age = in_microseconds(now - opened_), .counts = counts_};
  for (const Page& page : pages_) {
    reading.counts += page.unsampled();
    if (page.generation_ != generation) continue;
    const std::uint64_t position = page.position_.load(std::memory_order_relaxed);
    ConveyorReading conveyor{page.conveyor_, position >> Page::phase_bits,
                             static_cast<Phase>(position % (1 << Page::phase_bits))};
    std::ranges::copy_if(page.queues_, std::back_inserter(conveyor.queues),
                         [](const Queue& queue) { return queue.full > 0; });
    reading.conveyors.push_back(std::move(conveyor));
  }
  if (!incidents_.empty() && incidents_.back().generation == generation) {
    reading.failure = incidents_.back();
  }
  return reading;
}

Account Logbook::account() const {
  const std::scoped_lock lock{mutex_};
  Account account{timeline_, {}, absences_, incidents_};
  for (const auto& entry : flows_) account.flows.push_back(entry.second);
  return account;
}

Microseconds Logbook::date_of(Time time) const {
  return opening_date_ + in_microseconds(time - opened_);
}

void Logbook::add_to_history(const Sample& sample, Microseconds full) {
  const Microseconds to = date_of(sample.to);
  const Microseconds from = date_of(std::clamp(accounted_until_, sample.from, sample.to));
  accounted_until_ = std::max(accounted_until_, sample.to);

  const TimeSpent time = divide(to - from, sample);
  timeline_.spread(from, to, {.time = time});
  // What moved did so at one end of an absence, and not all through it.
  timeline_.spread(sample.was_away ? to : date_of(sample.from), to, {.counts = sample.counts});
  if (time.away >= shortest_absence) {
    absences_.push_back({.start = from, .length = time.away});
    keep_longest(absences_, Account::max_absences);
  }

  for (const LinkSample& link : sample.links) {
    if (link.bytes == 0 && !link.is_full) continue;
    Flow& flow = flows_[link.peer_launch_rank];
    flow = {link.peer_launch_rank, flow.bytes + link.bytes, flow.full + (link.is_full ? full : 0)};
  }
}

}  // namespace relay::insight
