#include "relay/updates/detail/counts_in_runs.hpp"

#include <array>
#include <cstring>
#include <limits>
#include <optional>
#include <utility>

#include "updates/key_bins.hpp"
#include "updates/run_reader.hpp"
#include "updates/stream_watch.hpp"

namespace relay::detail {
namespace {

/// With fewer keys for each bin, runs would save nothing.
constexpr std::int64_t singles_for_each_bin = 4;
/// Keys that go into bins are never refused, and a process serves the others only in a turn.
constexpr std::uint64_t most_keys_between_turns = 1 << 16;

}  // namespace

struct CountsInRuns::Sender {
  KeyBins bins;
  /// Set while keys are collected.
  std::optional<StreamWatch> watch;
  std::uint64_t keys_by_last_turn = 0;
  /// As the caller of offer() last saw a turn, or was told to take one.
  std::uint64_t keys_when_served = 0;
};

struct CountsInRuns::Receiver {
  RunReader reader;
  /// The last record is written as two whole words, and a tag is read past it.
  std::array<std::byte, (KeyRun::most_keys + 2) * KeyRun::most_record_bytes> updates{};
};

CountsInRuns::CountsInRuns(Chute& chute, std::size_t record_bytes, bool sends, Receive receive,
                           Receive pass_on)
    : chute_(chute),
      record_bytes_(record_bytes),
      bins_bytes_(sends ? chute.transport_bytes() : 0),
      receive_(std::move(receive)),
      pass_on_(std::move(pass_on)) {
  begin_phase();
}

CountsInRuns::~CountsInRuns() = default;

/// A restore may have changed the map.
void CountsInRuns::begin_phase() {
  const SharedPartitionMap& map = chute_.updates().partition_map();
  if (!sender_ || sender_->bins.map() != map) {
    const Rank self = chute_.updates().job().rank();
    sender_ =
        std::make_unique<Sender>(Sender{.bins = {intake_, map, self, record_bytes_, bins_bytes_}});
    receiver_ = std::make_unique<Receiver>(Receiver{.reader = {map, self}});
  }
  const KeyBins& bins = sender_->bins;
  singles_left_ = bins.is_usable() ? singles_for_each_bin * static_cast<std::int64_t>(bins.count())
                                   : std::numeric_limits<std::int64_t>::max();
}

std::size_t CountsInRuns::memory_bound_bytes() const {
  const std::size_t bytes = sizeof(Sender) + sizeof(Receiver);
  if (!sender_->bins.is_usable()) return bytes;
  return bytes + sender_->bins.memory_bound_bytes() + receiver_->reader.memory_bound_bytes();
}

bool CountsInRuns::is_pending() const {
  return sender_->watch || sender_->bins.is_sweeping();
}

bool CountsInRuns::is_balanced() const {
  return sender_->bins.keys_in() == sender_->bins.keys_out();
}

void CountsInRuns::correct(Statistics& statistics) const {
  statistics.pushed += more_sent_;
  statistics.pulled += more_received_;
}

CountsInRuns::Verdict CountsInRuns::offer_slowly(std::uint64_t key) {
  const ThreadGuard::Entry entry{chute_.thread_guard()};
  if (!entry) return Verdict::send_it_alone;
  if (!sender_->watch) start();
  const std::uint64_t keys = sender_->bins.keys_in();
  if (keys - sender_->keys_when_served >= most_keys_between_turns && !chute_.is_in_handler()) {
    sender_->keys_when_served = keys;
    return Verdict::serve_first;
  }
  send_runs();
  if (!intake_.try_add(key)) return Verdict::send_it_alone;
  chute_.show_life();
  return Verdict::taken;
}

void CountsInRuns::start() {
  const KeyBins& bins = sender_->bins;
  intake_.limit = KeyIntake::capacity;
  sender_->watch.emplace(StreamWatch::Clock::now(), bins.keys_in(),
                         bins.count() * bins.capacity() / 8);
}

void CountsInRuns::stop() {
  intake_.limit = 0;
  singles_left_ = singles_for_each_bin * static_cast<std::int64_t>(sender_->bins.count());
  sender_->watch.reset();
  sender_->bins.sweep();
}

void CountsInRuns::send_runs() {
  KeyBins& bins = sender_->bins;
  while (chute_.may_start_series()) {
    const std::optional<KeyBins::Run> run = bins.next_run();
    if (!run) return;
    more_sent_ += run->updates - run->records.size() / record_bytes_;
    chute_.start_series({run->owner, run->records});
  }
  if (sender_->watch) sender_->watch->note_wait_for_room();
}

void CountsInRuns::take_turn(bool is_ending) {
  if (!is_pending()) return;
  const std::uint64_t keys = sender_->keys_when_served = sender_->bins.keys_in();
  // Keys that went into bins have moved no item, but their loop is not idle.
  if (std::exchange(sender_->keys_by_last_turn, keys) != keys) chute_.note_work();
  if (auto& watch = sender_->watch) {
    if (chute_.is_program_waiting_for_room()) watch->note_wait_for_room();
    if (is_ending || watch->has_ended(StreamWatch::Clock::now(), keys)) stop();
  }
  send_runs();
}

void CountsInRuns::sort_out(Records batch) {
  while (batch.count > 0) {
    if (const Records others = read_front(batch, receive_); others.count > 0) pass_on_(others);
  }
}

bool CountsInRuns::intercept(Rank from, std::span<const std::byte> item) {
  std::array<std::byte, KeyRun::most_record_bytes + window_slack_bytes> record{};
  std::memcpy(record.data(), item.data(), item.size());
  Records batch{record.data(), 1, item.size(), item.size(), &from};
  const auto keep = [this, from](const Records& updates) {
    for (std::size_t index = 0; index < updates.count; ++index) {
      chute_.keep_aside(from, {updates.first + index * record_bytes_, record_bytes_});
    }
  };
  return read_front(batch, keep).count == 0;
}

Records CountsInRuns::read_front(Records& batch, const Receive& receive) {
  const auto [found, records] = receiver_->reader.read(batch);
  has_open_runs_ = receiver_->reader.has_open_runs();
  Records front = batch;
  front.count = records;
  batch.first += records * batch.record_bytes;
  batch.count -= records;
  if (found == RunReader::Found::other_records) return front;
  more_received_ -= records;
  if (found == RunReader::Found::whole_run) expand_run(receive);
  if (found == RunReader::Found::nonsense) chute_.give_up_for_miscount("a run of counts");
  return {};
}

/// Sums come apart, since a table may treat a batch of ones in a faster way.
void CountsInRuns::expand_run(const Receive& receive) {
  static constexpr Rank any_sender = 0;
  const KeyRun& run = receiver_->reader.run();
  std::byte* const updates = receiver_->updates.data();
  const auto hand_on = [&, record_bytes = record_bytes_](std::size_t count, auto update_at) {
    for (std::size_t index = 0; index < count; ++index) {
      const WordPair update = update_at(index);
      std::memcpy(updates + index * record_bytes, &update, sizeof update);
    }
    if (count > 0) receive({updates, count, record_bytes, record_bytes, &any_sender});
  };
  hand_on(run.key_count, [&](std::size_t place) { return WordPair{run.keys[place], 1}; });
  more_received_ += run.key_count;
  hand_on(run.repeat_count, [&](std::size_t index) {
    const KeyRun::Repeat repeat = run.repeats[index];
    more_received_ += repeat.more_times;
    return WordPair{run.keys[repeat.place], repeat.more_times};
  });
}

}  // namespace relay::detail
