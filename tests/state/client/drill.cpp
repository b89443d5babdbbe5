#include "drill.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <sstream>
#include <utility>

namespace client {
namespace {

void die_after(std::chrono::duration<double> delay) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  const auto nanoseconds = std::chrono::duration_cast<std::chrono::nanoseconds>(delay).count() + 1;
  const itimerspec when{{}, {nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000}};
  timer_t timer{};
  if (::timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) std::raise(SIGKILL);
  ::timer_settime(timer, 0, &when, nullptr);
}

std::string victim_note(int generation, relay::Rank rank) {
  return fmt::format("victim-{}-{}", generation, rank);
}

std::string interim_note(int generation) {
  return fmt::format("interim-{}", generation);
}

}  // namespace

void Drill::leave_note(const std::string& name) const {
  if (!std::ofstream{notes_ / name}) std::abort();
}

/// A regroup waits until each member has called it or is dead, so all notes of earlier generations
/// are there, and every process finds the same.
std::optional<int> Drill::find_turn(const relay::Job& job) const {
  for (relay::Rank rank = 0; rank < job.size(); ++rank) {
    const auto previous = job.previous_rank(rank);
    if (previous && exists(notes_ / victim_note(job.generation() - 1, *previous))) {
      leave_note(interim_note(job.generation()));
      return std::nullopt;
    }
  }
  int turn = 0;
  for (int earlier = 0; earlier < job.generation(); ++earlier) {
    if (!exists(notes_ / interim_note(earlier))) ++turn;
  }
  return turn;
}

void Drill::begin_generation(const relay::Job& job) {
  fate_.reset();
  const std::optional<int> turn = find_turn(job);
  if (!turn) return;
  const bool follows_a_restore = std::exchange(was_restored_, false);
  if (*turn >= std::ssize(faults_)) return;

  std::istringstream words{faults_[*turn]};
  Fate fate{.note = victim_note(job.generation(), job.rank())};
  std::string unit;
  words >> fate.step >> fate.steps_left >> unit;
  // So at most two faults come between two restores that were done.
  if (fate.step == "restore" && !follows_a_restore) return;
  for (int number = 0; words >> number;) {
    const bool is_victim = unit == "rank" ? number % job.size() == job.rank()
                                          : number % job.node_count() == job.node_of(job.rank());
    if (is_victim) fate_ = fate;
  }
}

relay::Status Drill::run_step(const std::string& step, const std::function<relay::Status()>& body) {
  const auto began = std::chrono::steady_clock::now();
  Seconds& duration = last_durations_.try_emplace(step, 0.005).first->second;
  const bool is_fatal = fate_ && fate_->step == step && --fate_->steps_left < 0;
  if (is_fatal) leave_note(fate_->note);
  if (is_fatal && step != "resumable") die_after(duration * (fate_->steps_left + 1));

  const relay::Status status = body();
  // A failure may reach one of a node's victims before that one has come to its step.
  const bool has_missed_its_step = fate_ && was_restored_ && status == relay::Status::failed;
  if (has_missed_its_step) leave_note(fate_->note);
  if (is_fatal || has_missed_its_step) std::raise(SIGKILL);

  if (status == relay::Status::done) {
    duration = std::chrono::steady_clock::now() - began;
    was_restored_ = true;
  }
  return status;
}

void Drill::note_progress(double share_of_updates) {
  constexpr double last_share = 0.9;
  if (!fate_ || fate_->steps_left >= 0) return;
  const double when = fate_->steps_left + 1;
  if (share_of_updates < std::min(when, last_share)) return;
  if (when <= last_share) std::raise(SIGKILL);
  die_after(last_durations_["resumable"] * (when - last_share) * 5);
}

}  // namespace client
