// The members of ConveyorBase that a State and its containers use, on the model. It keeps P1 to P3,
// and takes every liberty that those leave: a failed epoch delivers any prefix for each pair.
#include <algorithm>
#include <utility>

#include "relay/conveyor_base.hpp"
#include "state/exchange.hpp"
#include "world.hpp"

namespace relay {

using sim::Epoch;
using sim::Plant;
using sim::World;

/// One process's end of a conveyor.
class Station {
 public:
  Station(Process& process, bool takes_plants, detail::PushState& push, detail::PullState& pull,
          const detail::ConveyorClient* client)
      : client_(client),
        process_(process),
        generation_(*process.generation),
        rank_(generation_.rank_of(process)),
        size_(static_cast<int>(generation_.members.size())),
        conveyor_(process.conveyors_made++),
        plant_(takes_plants ? world_.scenario().plant : Plant::none),
        push_(push),
        pull_(pull),
        windows_(size_),
        rooms_(size_) {
    for (Rank target = 0; target < size_; ++target) {
      turns_.push_back({.link = static_cast<std::uint16_t>(target)});
    }
  }

  void begin(std::size_t item_bytes, Ending ending) {
    if (status_ == Status::working) throw MisuseError("begin: the last epoch has not ended");
    // No scenario has two mailboxes.
    if (client_ != nullptr && !client_->terms().followers.empty()) {
      throw MisuseError("the model has no conveyors that feed each other");
    }
    epoch_ = &generation_.epochs.try_emplace({conveyor_, epochs_begun_++}, size_).first->second;
    ending_ = ending;
    status_ = Status::working;
    done_at_.reset();
    std::ranges::fill(windows_, detail::WriteWindow{});
    push_ = {.turns = turns_.data(),
             .windows = windows_.data(),
             .record_bytes = item_bytes,
             .targets = static_cast<unsigned>(size_)};
    pull_ = {.senders = &arrived_.from, .record_bytes = item_bytes};
  }

  Status advance(bool no_more_pushes, const Job& job) {
    if (status_ != Status::working) return status_;
    flush();
    if (pull_.next == pull_.end) release_arrived();
    has_changed_ |= epoch_->is_closed[rank_] != no_more_pushes;
    epoch_->is_closed[rank_] = no_more_pushes;
    if (no_more_pushes && ending_ == Ending::when_closed) push_.targets = 0;
    const int may_be_missing = plant_ == Plant::early_done ? 1 : 0;
    epoch_->is_complete |= !generation_.failure && epoch_->undelivered_buffers <= may_be_missing &&
                           std::ranges::count(epoch_->is_closed, false) == 0;

    std::exchange(has_changed_, false) ? world_.step() : world_.wait();
    status_ = outcome(job);
    if (status_ == Status::working) return status_;
    if (status_ == Status::done) epoch_->told_done.push_back(&process_);
    push_.targets = 0;
    pull_.next = pull_.end;
    is_holding_ = false;
    world_.step();
    return status_;
  }

  void flush() {
    for (Rank target = 0; target < size_; ++target) send(target);
  }

  bool admit_push() const {
    if (status_ == Status::failed) return false;
    throw MisuseError("push: the epoch is closed or has not begun, or there is no such rank");
  }

  bool renew_window(Rank target) {
    constexpr int most_buffers_on_their_way = 3;
    send(target);
    if (std::ranges::count(epoch_->by_target[target], rank_, &Epoch::Buffer::from) >=
        most_buffers_on_their_way) {
      return false;
    }
    const std::size_t bytes =
        push_.record_bytes * world_.random().between(1, world_.scenario().items_per_buffer);
    rooms_[target].resize(std::max(rooms_[target].size(), bytes + detail::window_slack_bytes));
    windows_[target] = {rooms_[target].data(), rooms_[target].data() + bytes};
    return true;
  }

  bool next_arrivals() {
    if (status_ != Status::working) return false;
    std::deque<Epoch::Buffer>& buffers = epoch_->by_target[rank_];
    std::vector<bool> is_held_up(size_);
    const auto next = std::ranges::find_if(buffers, [&](const Epoch::Buffer& buffer) {
      if (buffer.arrives_at > world_.now()) is_held_up[buffer.from] = true;
      return !is_held_up[buffer.from];
    });
    if (next == buffers.end()) return false;
    if (std::exchange(is_holding_, true)) ++pulled_buffers_;
    arrived_ = std::move(*next);
    buffers.erase(next);
    spoil_prefix(arrived_.items);
    const std::size_t bytes = arrived_.items.size();
    arrived_.items.resize(bytes + detail::window_slack_bytes);
    pull_.next = arrived_.items.data();
    pull_.end = pull_.next + bytes;
    statistics_.pulled += bytes / pull_.record_bytes;
    return true;
  }

  bool has_failed() const { return status_ == Status::failed; }

  Statistics statistics() const {
    Statistics statistics = statistics_;
    for (Rank target = 0; target < size_; ++target) statistics.pushed += items_in_window(target);
    return statistics;
  }

 private:
  std::size_t items_in_window(Rank target) const {
    if (windows_[target].next == nullptr) return 0;
    return (windows_[target].next - rooms_[target].data()) / push_.record_bytes;
  }

  void send(Rank target) {
    const std::size_t count = items_in_window(target);
    if (count == 0) return;
    epoch_->by_target[target].push_back(
        {rank_, world_.draw_arrival(), {rooms_[target].data(), windows_[target].next}});
    ++epoch_->undelivered_buffers;
    statistics_.pushed += count;
    windows_[target] = {};
    has_changed_ = true;
  }

  /// The plants that show only in an epoch that is bound to fail.
  void spoil_prefix(std::vector<std::byte>& items) const {
    if (plant_ != Plant::gap && plant_ != Plant::repeat) return;
    const auto holds_it_open = [&](const Process* member) {
      return member->is_killed && !epoch_->is_closed[generation_.rank_of(*member)];
    };
    if (items.size() == pull_.record_bytes ||
        std::ranges::none_of(generation_.members, holds_it_open)) {
      return;
    }
    const auto second = items.begin() + static_cast<long>(pull_.record_bytes);
    if (plant_ == Plant::gap) {
      items.erase(items.begin(), second);
    } else {
      std::copy(items.begin(), second, second);
    }
  }

  /// An item is delivered by the advance() after its pull.
  void release_arrived() {
    const int buffers = std::exchange(pulled_buffers_, 0) + int{std::exchange(is_holding_, false)};
    epoch_->undelivered_buffers -= buffers;
    has_changed_ |= buffers > 0;
  }

  Status outcome(const Job& job) {
    if (epoch_->is_complete && !done_at_) done_at_ = world_.draw_arrival();
    if (!generation_.failure) {
      return done_at_ && world_.now() >= *done_at_ ? Status::done : Status::working;
    }
    if (!job.failure()) return Status::working;
    const bool must_agree = world_.scenario().keeps_p6 && !process_.is_cut_off;
    const bool is_done = must_agree ? epoch_->is_done_for_survivors
                                    : epoch_->is_complete && !world_.random().one_in(3);
    return is_done ? Status::done : Status::failed;
  }

  World& world_ = *World::current;
  const detail::ConveyorClient* client_;
  Process& process_;
  Generation& generation_;
  Rank rank_;
  int size_;
  int conveyor_;
  /// Only in those of containers, which have labels. Elsewhere it would just garble a commit.
  Plant plant_;
  detail::PushState& push_;
  detail::PullState& pull_;

  /// By target.
  std::vector<detail::Turn> turns_;
  std::vector<detail::WriteWindow> windows_;
  std::vector<std::vector<std::byte>> rooms_;
  Epoch::Buffer arrived_;
  bool is_holding_ = false;
  int pulled_buffers_ = 0;

  Epoch* epoch_ = nullptr;
  int epochs_begun_ = 0;
  Ending ending_ = Ending::when_closed;
  Status status_ = Status::done;
  std::optional<sim::Turn> done_at_;
  bool has_changed_ = false;
  Statistics statistics_;
};

ConveyorBase::ConveyorBase(const Job& job, std::size_t max_item_bytes,
                           const ConveyorOptions& options, detail::ConveyorClient* client)
    : job_(job),
      station_(std::make_unique<Station>(
          *job.process_, options.label != 0 && max_item_bytes != state::Exchange::large_cell_bytes,
          push_, pull_, client)) {}

ConveyorBase::~ConveyorBase() = default;

Status ConveyorBase::advance(bool no_more_pushes) {
  const sim::InLibrary in_library{false};
  return station_->advance(no_more_pushes, job_);
}

void ConveyorBase::flush() {
  const sim::InLibrary in_library{false};
  station_->flush();
}

std::optional<Failure> ConveyorBase::failure() const {
  return station_->has_failed() ? job_.failure() : std::nullopt;
}

Statistics ConveyorBase::statistics() const {
  return station_->statistics();
}

void ConveyorBase::begin_epoch(std::size_t item_bytes, Ending ending) {
  const sim::InLibrary in_library{false};
  station_->begin(item_bytes, ending);
}

bool ConveyorBase::admit_push(Rank /*target*/) {
  return station_->admit_push();
}

bool ConveyorBase::renew_window(std::size_t link) {
  const sim::InLibrary in_library{false};
  return station_->renew_window(static_cast<Rank>(link));
}

bool ConveyorBase::push_pair(std::uint16_t link, detail::Tag tag, detail::WordPair item) {
  return renew_window(link) &&
         detail::try_write(push_.windows[link], &item, sizeof item, tag, push_.record_bytes);
}

bool ConveyorBase::next_arrivals() {
  const sim::InLibrary in_library{false};
  return station_->next_arrivals();
}

void ConveyorBase::unpull() {
  pull_.next -= pull_.record_bytes;
}

// These serve to find misuse, and to save time.
void ConveyorBase::note_caller(detail::CallerKind /*kind*/) {}
void ConveyorBase::set_in_background(bool /*is_in_background*/) {}
bool detail::ConveyorClient::may_skip_turn() const {
  return false;
}

// The model's processes take turns on one thread, also in the middle of calls.
detail::ThreadGuard& ConveyorBase::thread_guard_of(const Job& /*job*/) {
  static auto* const guard = new detail::ThreadGuard;
  return *guard;
}

ConveyorBase::Entry::Entry(detail::ThreadGuard::Gate& gate)
    : detail::ThreadGuard::Entry(gate.guard()) {}

ConveyorBase::Entry::~Entry() = default;

// The model has no pauses that a handler would have to wait for.
bool detail::ConveyorClient::is_standstill_a_circle(std::optional<double> /*free_share*/) {
  return true;
}

// The model sets nothing aside.
void ConveyorBase::replay(const std::byte* /*record*/, std::size_t /*item_bytes*/, Rank /*from*/,
                          const std::function<void()>& /*pull_it*/) {}

}  // namespace relay
