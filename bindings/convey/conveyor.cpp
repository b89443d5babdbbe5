#include "conveyor.hpp"

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <utility>

#include "shared_job.hpp"

namespace relay::convey {
namespace {

/// Room for this much costs nothing, and spares most programs a second set of connections.
constexpr std::size_t least_max_item_bytes = 256;
constexpr std::size_t most_inline_bytes = 64;
constexpr std::size_t least_memory_bytes = std::size_t{64} << 10;
constexpr std::size_t usual_memory_bytes = std::size_t{8} << 20;
constexpr std::size_t most_memory_bytes = std::size_t{1} << 30;

}  // namespace

Conveyor::Conveyor(relay_job* job, const Settings& settings) : job_(job), settings_(settings) {
  close_windows();
}

int Conveyor::begin(std::size_t item_bytes) {
  const char* const call = "convey_begin";
  give_up_if_failed(call);
  if (!is_dormant()) return reject(call, wrong_state);
  if (item_bytes == 0) return reject(call, zero_size);

  close_windows();
  item_bytes_ = item_bytes;
  int result = make_room_for(item_bytes);
  if (result == RELAY_OK) result = wait_for_all();
  if (result == RELAY_OK) result = relay_begin(inner_.get(), item_bytes, RELAY_WHEN_CLOSED);
  if (result != RELAY_OK) return fail(call, result);
  ++counts_[convey_BEGINS];
  state_ = State::working;
  open_windows();
  return convey_OK;
}

int Conveyor::advance(bool done) {
  const char* const call = "convey_advance";
  give_up_if_failed(call);
  if (is_dormant()) return reject(call, wrong_state);

  ++counts_[convey_ADVANCES];
  if (done && state_ == State::working) state_ = State::endgame;
  const int result = relay_advance(inner_.get(), state_ != State::working);
  if (result == RELAY_WORKING) return convey_OK;
  if (result != RELAY_DONE) return fail(call, result);
  state_ = State::complete;
  return convey_DONE;
}

int Conveyor::reset() {
  const char* const call = "convey_reset";
  give_up_if_failed(call);
  if (is_dormant()) return convey_OK;
  if (state_ != State::complete) return reject(call, wrong_state);

  if (const int result = wait_for_all(); result != RELAY_OK) return fail(call, result);
  totals_at_reset_ = totals();
  state_ = State::dormant;
  return convey_OK;
}

int Conveyor::check_free() {
  if (state_ != State::working && state_ != State::endgame) return convey_OK;
  // A survivor hears of the failure from one conveyor, and must be able to free the others too.
  relay_failure failure;
  const bool has_job_failed = relay_job_failure(job_, &failure) > 0;
  const bool may_survive = (settings_.options & convey_opt_SURVIVE) != 0;
  return has_job_failed && may_survive ? convey_OK : reject("convey_free", wrong_state);
}

int Conveyor::epush(std::size_t bytes, const void* item, std::int64_t pe) {
  const char* const call = "convey_epush";
  if (!is_elastic()) return reject(call, not_elastic);
  if (bytes > *settings_.item_bound) return reject_push(call, bytes, pe);
  const int result = relay_push_sized(inner_.get(), rank_of(pe), item, bytes);
  return result >= 0 ? result : reject_push(call, bytes, pe);
}

int Conveyor::epull(convey_item_t* result) {
  const char* const call = "convey_epull";
  if (!is_elastic()) return reject(call, not_elastic);
  if (result == nullptr) return reject(call, bad_argument);

  relay_item item{};
  const bool is_running = state_ == State::working || state_ == State::endgame;
  if (!is_running || relay_pull_sized_into(inner_.get(), &item, aligned_item_.get()) <= 0) {
    result->data = nullptr;
    return convey_FAIL;
  }
  *result = {item.bytes, aligned_item_.get(), item.from};
  return convey_OK;
}

int Conveyor::unpull() {
  if (is_dormant()) return reject("convey_unpull", wrong_state);
  if (relay_unpull(inner_.get()) != RELAY_OK) return convey_FAIL;
  ++counts_[convey_UNPULLS];
  // Relay takes the pull off its count, and bale does not.
  ++counts_[convey_PULLS];
  return convey_OK;
}

std::int64_t Conveyor::statistic(int which) const {
  if (which < 0 || which >= 2 * convey_CUMULATIVE) return -1;
  if (which >= convey_CUMULATIVE) return totals()[which - convey_CUMULATIVE];
  return totals()[which] - totals_at_reset_[which];
}

/// The library copies large items faster than a loop over their words does.
void Conveyor::open_windows() {
  if (item_bytes_ % sizeof(std::uint64_t) != 0 || item_bytes_ > most_inline_bytes) return;
  windows_.item_bytes = item_bytes_;
  windows_.aligned_item = aligned_item_.get();
  relay_conveyor_lend_windows(inner_.get(), &windows_);
}

void Conveyor::close_windows() {
  static constexpr relay_gate closed{};
  windows_ = {.gate = &closed};
}

int Conveyor::make_room_for(std::size_t item_bytes) {
  if (item_bytes <= max_item_bytes_) return RELAY_OK;
  // The others may keep this conveyor, and would take its end for a broken link. They are in an
  // epoch with the other ending then, so all fail as misuse.
  if (inner_) {
    const int result = run_empty_epoch(max_item_bytes_, RELAY_WHEN_QUIET);
    if (result != RELAY_OK) return result;
  }
  // An elastic bound is not rounded up, since it is what keeps larger items from the caller.
  const std::size_t max_item_bytes =
      std::max(item_bytes, settings_.item_bound.value_or(least_max_item_bytes));
  counts_ = totals();
  inner_.reset();
  if (const int result = make_inner(max_item_bytes); result != RELAY_OK) return result;
  warn_if_wish_is_passed();

  void* memory = nullptr;
  if (::posix_memalign(&memory, CONVEY_MAX_ALIGN, max_item_bytes) != 0) return RELAY_ERROR_MEMORY;
  aligned_item_.reset(memory);
  max_item_bytes_ = max_item_bytes;
  return RELAY_OK;
}

/// To bale a limit on memory is a wish, so one that can't be met is doubled until it can. Relay
/// objects before it connects to anyone, and alike in every process.
int Conveyor::make_inner(std::size_t max_item_bytes) {
  relay_conveyor_options options{};
  bool has_wish = settings_.max_bytes != SIZE_MAX;
  if (has_wish) {
    const std::size_t parts = is_elastic() ? 2 : 1;
    options.memory_bytes = std::max(settings_.max_bytes / parts, least_memory_bytes);
    options.assembly_bytes = std::min(options.memory_bytes, usual_memory_bytes);
  }
  if ((settings_.options & convey_opt_COMPRESS) != 0) options.packing = RELAY_ON;

  const auto make = is_elastic() ? relay_conveyor_new_elastic : relay_conveyor_new;
  while (true) {
    relay_conveyor* made = nullptr;
    const int result =
        has_wish ? relay_conveyor_new_by_wish(job_, max_item_bytes, is_elastic(), &options, &made)
                 : make(job_, max_item_bytes, &options, &made);
    inner_.reset(made);
    const bool is_binding = !has_wish && std::getenv("RELAY_MEMORY_BYTES") != nullptr;
    if (result != RELAY_ERROR_MISUSE || is_binding || options.memory_bytes >= most_memory_bytes)
      return result;
    options.memory_bytes =
        2 * (std::exchange(has_wish, true) ? options.memory_bytes : usual_memory_bytes);
  }
}

void Conveyor::warn_if_wish_is_passed() const {
  relay_statistics statistics{};
  relay_conveyor_statistics(inner_.get(), &statistics);
  const auto bytes = static_cast<std::size_t>(statistics.memory_bound_bytes);
  const bool is_quiet = (settings_.options & convey_opt_QUIET) != 0 || relay_job_rank(job_) != 0;
  if (is_quiet || bytes <= settings_.max_bytes) return;
  std::fprintf(stderr, "convey_begin: this conveyor needs %zu bytes, and passes max_bytes of %zu\n",
               bytes, settings_.max_bytes);
}

/// An epoch without items ends once every process has closed it.
int Conveyor::wait_for_all() {
  ++counts_[convey_SYNCS];
  return run_empty_epoch(item_bytes_, RELAY_WHEN_CLOSED);
}

int Conveyor::run_empty_epoch(std::size_t item_bytes, relay_ending ending) {
  int result = relay_begin(inner_.get(), item_bytes, ending);
  if (result != RELAY_OK) return result;
  do {
    result = relay_advance(inner_.get(), true);
  } while (result == RELAY_WORKING);
  return result;
}

int Conveyor::reject(const char* call, Error error) {
  const unsigned bit = 1U << -error;
  if ((settings_.options & convey_opt_QUIET) == 0 && (printed_errors_ & bit) == 0) {
    std::fprintf(stderr, "%s: rank %d of %d: %s\n", call, relay_job_rank(job_),
                 relay_job_size(job_), describe(error));
  }
  printed_errors_ |= bit;
  return error;
}

int Conveyor::reject_pull(const void* item) {
  if (state_ == State::failed) return convey_FAIL;
  return reject("convey_pull", item != nullptr ? wrong_size : bad_argument);
}

int Conveyor::reject_push(const char* call, std::size_t bytes, std::int64_t pe) {
  if (state_ == State::failed) return convey_FAIL;
  if (state_ != State::working) return reject(call, wrong_state);
  if (pe < 0 || pe >= relay_job_size(job_)) return reject(call, bad_rank);
  return reject(call, bytes > settings_.item_bound.value_or(bytes) ? too_large : bad_argument);
}

int Conveyor::fail(const char* call, int relay_result) {
  const char* const message =
      relay_result == RELAY_ERROR_MEMORY ? "out of memory" : relay_error_message();
  // So far only this process knows of the trouble, and the others would wait for it.
  const bool is_local = relay_result != RELAY_FAILED;
  if ((settings_.options & convey_opt_SURVIVE) == 0) {
    if (is_local) relay_job_abort(job_, message);
    give_up(call, message);
  }
  if (relay_result == RELAY_ERROR_MEMORY) {
    report_lack_and_wait();
  } else if (is_local) {
    abort_and_wait(message);
  }
  state_ = State::failed;
  close_windows();
  return epoch_failed;
}

void Conveyor::give_up_if_failed(const char* call) const {
  if (state_ != State::failed) return;
  give_up(call, "the program missed convey_error_FAILED, and went on to use the conveyor");
}

Conveyor::Counts Conveyor::totals() const {
  relay_statistics inner{};
  if (inner_) relay_conveyor_statistics(inner_.get(), &inner);
  Counts totals = counts_;
  totals[convey_PUSHES] += static_cast<std::int64_t>(inner.pushed);
  totals[convey_PULLS] += static_cast<std::int64_t>(inner.pulled);
  totals[convey_COMMS] += static_cast<std::int64_t>(inner.frames_sent);
  totals[convey_BYTES] += static_cast<std::int64_t>(inner.wire_bytes);
  return totals;
}

}  // namespace relay::convey
