#include "team/team.hpp"

#include <csignal>

namespace kmer {
namespace {

constexpr std::chrono::milliseconds check_interval{20};

}  // namespace

Team::Team(const relay::Job& job, const MemoryGuard& memory, std::optional<Step> fatal_step,
           bool is_quiet)
    : job_(job),
      rank_(job.rank()),
      size_(job.size()),
      conveyor_(job),
      memory_(memory),
      fatal_step_(fatal_step),
      progress_(is_lead() && !is_quiet) {}

void Team::move_to(std::optional<Step> next) {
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
  const Clock::time_point now = Clock::now();
  if (now < next_check_) return;
  next_check_ = now + check_interval;
  if (const auto failure = job_.failure()) throw JobFailed{*failure};
  memory_.check();
  progress_.show(now);
}

void Team::die_if_drilled() const {
  if (fatal_step_ && fatal_step_ == progress_.step()) std::raise(SIGKILL);
}

}  // namespace kmer
