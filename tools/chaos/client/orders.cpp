#include "client/orders.hpp"

#include <fmt/format.h>

#include <cmath>
#include <csignal>
#include <ctime>
#include <fstream>
#include <stdexcept>
#include <utility>
#include "system_error.hpp"

namespace chaos {
namespace {

constexpr Seconds look_interval = 0.05;

/// The kernel's timer strikes wherever the process then is, deep inside Relay too.
void signal_self_after(int signal, Seconds delay) {
  if (delay <= 0) {
    ::raise(signal);
    return;
  }
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = signal;
  const itimerspec setting{.it_value = {static_cast<std::time_t>(delay),
                                        static_cast<long>(std::fmod(delay, 1) * 1e9) | 1}};
  timer_t timer{};
  if (::timer_create(CLOCK_MONOTONIC, &event, &timer) != 0 ||
      ::timer_settime(timer, 0, &setting, nullptr) != 0) {
    throw_system_error("set a timer");
  }
}

}  // namespace

std::filesystem::path finish_file(const std::filesystem::path& directory) {
  return directory / "finish";
}

std::filesystem::path release_file(const std::filesystem::path& directory) {
  return directory / "release";
}

std::filesystem::path order_file(const std::filesystem::path& directory, Rank launch_rank) {
  return directory / fmt::format("order.{}", launch_rank);
}

Orders::Orders(std::filesystem::path directory, Rank launch_rank, Recorder& recorder)
    : directory_(std::move(directory)), launch_rank_(launch_rank), recorder_(recorder) {}

void Orders::attend(Seconds time) {
  if (time < next_look_) return;
  next_look_ = time + look_interval;
  is_to_finish_ = is_to_finish_ || std::filesystem::exists(finish_file(directory_));

  const std::filesystem::path path = order_file(directory_, launch_rank_);
  std::ifstream order{path};
  // An empty file is one that a shell has yet to write to.
  if (order.peek() == std::ifstream::traits_type::eof()) return;
  std::filesystem::remove(path);
  obey(order);
}

void Orders::pass(Moment moment) {
  if (!ambush_ || ambush_->moment != moment) return;
  const Ambush ambush = *std::exchange(ambush_, std::nullopt);
  note_fault(ambush.signal == SIGKILL ? "kill" : "stop", now() + ambush.delay);
  signal_self_after(ambush.signal, ambush.delay);
}

void Orders::obey(std::istream& order) {
  std::string verb;
  order >> verb;
  Seconds duration = 0;
  std::string moment;
  if (verb == "leave") {
    is_to_leave_ = true;
  } else if (verb == "compute" && order >> duration) {
    compute(duration);
  } else if ((verb == "crash" || verb == "stop") && order >> moment && parse_moment(moment)) {
    order >> duration;
    ambush_ = {*parse_moment(moment), verb == "crash" ? SIGKILL : SIGSTOP, duration};
  } else {
    throw std::runtime_error(
        fmt::format("rank {} can't follow its order. Write leave, compute SECONDS or crash or stop "
                    "MOMENT [SECONDS]",
                    launch_rank_));
  }
}

void Orders::compute(Seconds duration) {
  const Seconds start = now();
  note_fault("stop", start);
  while (now() < start + duration) {
  }
  note_fault("continue", now());
}

void Orders::note_fault(std::string_view what, Seconds time) {
  recorder_.note_own_fault(fmt::format("{:.6f} {} {}", time, what, launch_rank_));
}

}  // namespace chaos
