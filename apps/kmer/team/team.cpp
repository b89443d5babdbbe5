#include "team/team.hpp"

#include <csignal>
#include <future>
#include <utility>

#include "system/memory_brake.hpp"
#include "system/memory_gate.hpp"

namespace kmer {
namespace {

constexpr std::chrono::milliseconds check_interval{20};
/// What a process can fill in that time. With less room than that, it looks more often.
constexpr std::uint64_t most_bytes_between_checks = 64 << 20;
constexpr std::chrono::milliseconds hasty_interval{1};
constexpr int pause_limits_for_a_disk = 5;

int count_processes_on_host(const relay::Job& job) {
  int count = 0;
  for (relay::Rank rank = 0; rank < job.size(); ++rank)
    count += job.host_of(rank) == job.host_of(job.rank()) ? 1 : 0;
  return count;
}

}  // namespace

Team::Team(const relay::Job& job, const MemoryGuard& memory, ErrorGuard& errors,
           std::optional<Step> fatal_step, bool is_quiet)
    : Crew(job),
      processes_on_host_(count_processes_on_host(job)),
      memory_(memory),
      errors_(errors),
      fatal_step_(fatal_step),
      progress_(is_lead() && !is_quiet) {}

void Team::move_to(std::optional<Step> next) {
  if (next == progress_.step()) return;
  die_if_drilled();
  progress_.move_to(next);
  next_check_ = {};
}

void Team::report(std::uint64_t done, std::uint64_t total) {
  if (2 * done >= total) die_if_drilled();
  if (total > 0) progress_.set_fraction(static_cast<double>(done) / static_cast<double>(total));
  attend();
}

void Team::attend() {
  if (!is_check_due()) return;
  if (const auto failure = job().failure()) throw JobFailed{*failure};
  if (pulse_ && pulse_->advance(/*no_more_pushes=*/false) == relay::Status::failed) {
    throw JobFailed{*pulse_->failure()};
  }
  check_self();
}

void Team::attend_in_epoch() {
  if (is_check_due()) check_self();
}

void Team::attend_during(const std::function<void()>& call,
                         const std::atomic<std::uint64_t>& progress) {
  if (!pulse_) return call();
  std::future<void> result = std::async(std::launch::async, call);
  Clock::time_point moved_at = Clock::now();
  std::uint64_t seen = 0;
  while (result.wait_for(check_interval) != std::future_status::ready) {
    const std::uint64_t latest = progress;
    if (std::exchange(seen, latest) != latest) moved_at = Clock::now();
    if (Clock::now() - moved_at < pause_limits_for_a_disk * pause_limit_) attend();
  }
  result.get();
}

void Team::run_state_call(const std::function<relay::Status()>& call) {
  relay::Status status = relay::Status::failed;
  abort_on_error([&] { run_with_memory_brake(memory_, [&] { status = call(); }); });
  if (status == relay::Status::failed) throw JobFailed{job().failure().value()};
}

void Team::start_pulse(Seconds pause_limit) {
  pause_limit_ = pause_limit;
  pulse_.emplace(job());
  pulse_->begin(1);
}

void Team::stop_pulse() {
  if (!pulse_) return;
  while (pulse_->advance(/*no_more_pushes=*/true) == relay::Status::working) attend_in_epoch();
  if (const auto failure = pulse_->failure()) throw JobFailed{*failure};
  pulse_.reset();
}

void Team::admit_memory(std::size_t bytes) const {
  MemoryGate::admit(bytes);
}

void Team::take_memory(void* memory, std::size_t bytes) const {
  MemoryGate::take(memory, bytes);
}

bool Team::is_check_due() {
  const Clock::time_point now = Clock::now();
  if (now < next_check_) return false;
  next_check_ = now + check_interval;
  return true;
}

void Team::check_self() {
  memory_.check();
  const std::uint64_t room = std::min(room_bytes(), most_bytes_between_checks);
  const std::chrono::milliseconds interval = check_interval * room / most_bytes_between_checks;
  next_check_ = Clock::now() + std::max(interval, hasty_interval);
  progress_.show(Clock::now());
}

void Team::die_if_drilled() const {
  if (fatal_step_ && fatal_step_ == progress_.step()) std::raise(SIGKILL);
}

}  // namespace kmer
