#include "relay/updates/detail/counts_in_runs.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <optional>
#include <utility>

#include "updates/coding_verdict.hpp"
#include "updates/key_bins.hpp"
#include "updates/lost_time.hpp"
#include "updates/run_kernels.hpp"
#include "updates/run_reader.hpp"
#include "updates/stream_watch.hpp"

namespace relay::detail {
namespace {

/// The first keys of a phase go alone, so that a few never wait for a turn.
constexpr std::int64_t keys_alone = 128;
/// With fewer keys for each bin, runs would save nothing.
constexpr std::int64_t singles_for_each_bin = 4;
/// Keys that go into bins are never refused, and a process serves the others only in a turn.
constexpr std::uint64_t most_keys_between_turns = 1 << 16;

}  // namespace

struct CountsInRuns::Sender {
  KeyBins bins;
  /// Whether the keys of the intake are for the bins. They are until the last has left those.
  bool uses_bins = false;
  /// Otherwise the first `routed` of them have their owners here.
  std::array<Rank, KeyIntake::capacity> owners{};
  std::size_t routed = 0;
  /// Keys of this phase that went into no bin, and at how many of those runs are considered again.
  std::int64_t singles = 0;
  std::int64_t singles_before_runs = 0;

  /// Set while keys go into bins.
  std::optional<StreamWatch> watch;
  std::uint64_t keys_by_last_turn = 0;
  /// As the caller of offer() last saw a turn, or was told to take one.
  std::uint64_t keys_when_served = 0;

  CodingVerdict verdict;
  /// Set during a trial of runs, or of single updates.
  std::optional<LostTime> trial;
  std::uint64_t keys_before_trial = 0;
  /// Changes with each key that is offered and each batch that is pulled.
  std::uint64_t work_by_last_turn = 0;
};

struct CountsInRuns::Receiver {
  /// The last record is written as two whole words, and a tag is read past it.
  using Updates = std::array<std::byte, (KeyRun::most_keys + 2) * KeyRun::most_record_bytes>;

  Receiver(RunReader its_reader, std::size_t record_bytes) : reader(std::move(its_reader)) {
    for (std::size_t index = 0; index < KeyRun::most_keys; ++index) {
      ones[index * record_bytes + word_bytes] = std::byte{1};
    }
  }

  RunReader reader;
  /// Only their keys ever change.
  Updates ones{};
  Updates sums{};
};

CountsInRuns::CountsInRuns(Chute& chute, std::size_t record_bytes, bool sends_runs,
                           PushOnes push_ones, Receive receive, Receive pass_on)
    : chute_(chute),
      record_bytes_(record_bytes),
      bins_bytes_(sends_runs ? chute.transport_bytes() : 0),
      push_ones_(std::move(push_ones)),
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
    receiver_ = std::make_unique<Receiver>(RunReader{map, self}, record_bytes_);
  }
  sender_->trial.reset();
  const KeyBins& bins = sender_->bins;
  intake_.limit = 0;
  sender_->singles = 0;
  sender_->singles_before_runs =
      bins.is_usable() ? singles_for_each_bin * static_cast<std::int64_t>(bins.count())
                       : std::numeric_limits<std::int64_t>::max();
}

std::size_t CountsInRuns::memory_bound_bytes() const {
  const std::size_t bytes = sizeof(Sender) + sizeof(Receiver);
  if (!sender_->bins.is_usable()) return bytes;
  return bytes + sender_->bins.memory_bound_bytes() + receiver_->reader.memory_bound_bytes();
}

bool CountsInRuns::is_pending() const {
  return sender_->uses_bins || intake_.size > 0;
}

Holder::Count CountsInRuns::count() const {
  return {sender_->bins.keys_in(), sender_->bins.keys_out()};
}

void CountsInRuns::correct(Statistics& statistics) const {
  statistics.pushed += more_sent_;
  statistics.pulled += more_received_;
}

CountsInRuns::Verdict CountsInRuns::offer(std::uint64_t& key, std::int64_t& allowance,
                                          bool may_trade) {
  const ThreadGuard::Entry entry{chute_.thread_guard()};
  if (!entry || (!chute_.is_clear() && !chute_.is_clear_with_flag())) return Verdict::send_it_alone;
  Sender& sender = *sender_;
  if (!sender.watch && sender.singles >= sender.singles_before_runs) start();
  const bool is_open =
      sender.watch || (!sender.uses_bins && sender.singles >= keys_alone && allowance > 0);
  if (!is_open) {
    ++sender.singles;
    return Verdict::send_it_alone;
  }
  const std::uint64_t offered = term_of_key(key);
  const Verdict verdict = sender.watch ? offer_to_bins(key) : offer_as_single(key, may_trade);
  // A key that the caller gets back is counted when that sends it.
  chute_.add_to_update_sum(verdict == Verdict::taken ? offered : offered - term_of_key(key));
  const auto let_in = std::clamp<std::int64_t>(allowance, 0, KeyIntake::capacity - intake_.size);
  intake_.limit = intake_.size + static_cast<std::uint32_t>(let_in);
  allowance -= let_in;
  if (verdict == Verdict::taken) chute_.show_life();
  return verdict;
}

CountsInRuns::Verdict CountsInRuns::offer_to_bins(std::uint64_t key) {
  const std::uint64_t keys = sender_->bins.keys_in();
  if (keys - sender_->keys_when_served >= most_keys_between_turns && !chute_.is_in_handler()) {
    sender_->keys_when_served = keys;
    return Verdict::serve_first;
  }
  if (intake_.size >= KeyIntake::capacity / 2) send_runs();
  if (intake_.size == KeyIntake::capacity) return Verdict::send_it_alone;
  intake_.keys[intake_.size++] = key;
  return Verdict::taken;
}

/// The key for which there is no room is the one that should wait.
CountsInRuns::Verdict CountsInRuns::offer_as_single(std::uint64_t& key, bool may_trade) {
  send_singles();
  if (intake_.size == 0) {
    intake_.keys[intake_.size++] = key;
    return Verdict::taken;
  }
  if (may_trade) std::swap(key, intake_.keys[--sender_->routed]);
  ++sender_->singles;
  return Verdict::send_it_alone;
}

void CountsInRuns::send_singles() {
  if (intake_.size == 0 || chute_.is_in_a_series()) return;
  Sender& sender = *sender_;
  const PartitionMap& map = *sender.bins.map();
  const auto owners = std::span{sender.owners}.first(intake_.size).subspan(sender.routed);
  RunKernels::fastest().find_ranges(
      intake_.keys.data() + sender.routed, owners.size(),
      static_cast<std::uint32_t>(map.is_fresh() ? map.homes() : map.partitions()), owners.data());
  if (!map.is_fresh()) {
    for (Rank& owner : owners) owner = map.owner_of_partition(owner);
  }
  sender.routed = push_ones_(intake_.keys.data(), sender.owners.data(), intake_.size);
  sender.singles += static_cast<std::int64_t>(intake_.size - sender.routed);
  intake_.size = static_cast<std::uint32_t>(sender.routed);
}

void CountsInRuns::begin_trial() {
  if (chute_.updates().cost_of_bytes() != CostOfBytes::to_be_measured) return;
  sender_->trial.emplace();
  sender_->keys_before_trial = sender_->bins.keys_in();
}

/// Unless single updates have been found to be faster, and still are.
void CountsInRuns::start() {
  CodingVerdict& verdict = sender_->verdict;
  if (const auto& trial = sender_->trial)
    verdict.judge(CodingVerdict::singles_in_a_trial, trial->total());
  begin_trial();
  if (!verdict.pays()) {
    sender_->singles_before_runs =
        sender_->singles + static_cast<std::int64_t>(CodingVerdict::singles_in_a_trial);
    return;
  }
  const KeyBins& bins = sender_->bins;
  sender_->uses_bins = true;
  sender_->routed = 0;
  sender_->watch.emplace(StreamWatch::Clock::now(), bins.keys_in(),
                         bins.count() * bins.capacity() / 8);
}

void CountsInRuns::stop() {
  intake_.limit = 0;
  sender_->singles_before_runs =
      sender_->singles + singles_for_each_bin * static_cast<std::int64_t>(sender_->bins.count());
  sender_->watch.reset();
  sender_->trial.reset();
  sender_->bins.sweep();
}

void CountsInRuns::send_runs() {
  KeyBins& bins = sender_->bins;
  while (chute_.may_start_series()) {
    const std::optional<KeyBins::Run> run = bins.next_run();
    if (!run) {
      sender_->uses_bins = sender_->watch.has_value();
      return;
    }
    more_sent_ += run->updates - run->records.size() / record_bytes_;
    chute_.start_series({run->owner, run->records});
  }
  if (sender_->watch) sender_->watch->note_wait_for_room();
}

bool CountsInRuns::take_turn(bool is_ending) {
  if (!is_pending() && !sender_->trial) return false;
  const auto now = StreamWatch::Clock::now();
  // Single keys leave the intake again, and this count must never fall.
  const std::uint64_t keys = sender_->keys_when_served =
      sender_->uses_bins ? sender_->bins.keys_in() : sender_->bins.keys_out();
  if (auto& trial = sender_->trial) {
    const std::uint64_t work = keys + sender_->singles + chute_.batches_pulled();
    trial->note_turn(now, std::exchange(sender_->work_by_last_turn, work) != work);
    if (const std::uint64_t tried = keys - sender_->keys_before_trial;
        sender_->watch && tried >= CodingVerdict::keys_in_a_trial) {
      sender_->verdict.judge(tried, trial->total());
      begin_trial();
    }
  }
  if (auto& watch = sender_->watch) {
    if (chute_.is_program_waiting_for_room()) watch->note_wait_for_room();
    if (is_ending || !sender_->verdict.pays() || watch->has_ended(now, keys)) stop();
  }
  // What try_add() may still take stays the same, however often there is a turn.
  const std::uint32_t let_in = intake_.limit - std::min(intake_.limit, intake_.size);
  sender_->uses_bins ? send_runs() : send_singles();
  intake_.limit = intake_.size + let_in;
  // Keys that went into bins have moved no item, but their loop is not idle.
  return std::exchange(sender_->keys_by_last_turn, keys) != keys;
}

void CountsInRuns::sort_out(Records batch) {
  using enum RunReader::Found;
  while (batch.count > 0) {
    const auto [found, records] = receiver_->reader.read(batch);
    Records front = batch;
    front.count = records;
    batch.first += records * batch.record_bytes;
    batch.count -= records;
    if (found == other_records) {
      pass_on_(front);
      continue;
    }
    more_received_ -= records;
    if (found == whole_run) expand_run();
    if (found == nonsense) chute_.give_up_for_miscount("a run of counts");
  }
  has_open_runs_ = receiver_->reader.has_open_runs();
}

/// A table may treat a batch of ones in a faster way. So small sums are taken apart again, and the
/// others come in a batch of their own.
void CountsInRuns::expand_run() {
  static constexpr Rank any_sender = 0;
  constexpr int most_taken_apart = 3;
  const KeyRun& run = receiver_->reader.run();
  const std::size_t record_bytes = record_bytes_;
  std::byte* const ones = receiver_->ones.data();
  std::byte* const sums = receiver_->sums.data();
  std::size_t one_count = run.key_count;
  std::size_t sum_count = 0;
#pragma GCC unroll 8
  for (std::size_t index = 0; index < one_count; ++index) {
    std::memcpy(ones + index * record_bytes, &run.keys[index], word_bytes);
  }
  more_received_ += one_count;
  for (const auto [place, more_times] : std::span{run.repeats}.first(run.repeat_count)) {
    const WordPair sum{run.keys[place], more_times};
    more_received_ += more_times;
    if (more_times > most_taken_apart) {
      std::memcpy(sums + sum_count++ * record_bytes, &sum, sizeof sum);
      continue;
    }
    for (int left = more_times; left > 0; --left) {
      std::memcpy(ones + one_count++ * record_bytes, &sum.first, word_bytes);
    }
  }
  receive_({ones, one_count, record_bytes, record_bytes, &any_sender});
  if (sum_count > 0) receive_({sums, sum_count, record_bytes, record_bytes, &any_sender});
}

}  // namespace relay::detail
