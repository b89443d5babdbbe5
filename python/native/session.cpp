#include "session.hpp"

#include <unistd.h>

namespace relay::python {
namespace {

/// A call that naps is back within this. One that is not has been interrupted in a wait.
constexpr std::chrono::seconds patience_at_exit{1};

/// Guarded by the GIL. Never destroyed, since an interrupted call may outlast the interpreter.
std::vector<Session*>& all_sessions() {
  static auto* const sessions = new std::vector<Session*>;
  return *sessions;
}

class Waiting {
 public:
  explicit Waiting(std::atomic<int>& count) : count_(count) { ++count_; }
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting() { --count_; }

 private:
  std::atomic<int>& count_;
};

}  // namespace

void check_signals() {
  const pybind11::gil_scoped_acquire acquired;
  if (PyErr_CheckSignals() != 0) throw pybind11::error_already_set();
}

Session::Session(Job job) : job_(std::move(job)), process_id_(::getpid()) {}

Session& Session::open(const Job& job) {
  return *all_sessions().emplace_back(new Session{job});
}

void Session::leave_all() {
  const std::vector<Session*> sessions = all_sessions();
  const pybind11::gil_scoped_release released;
  for (Session* const session : sessions) {
    if (session->process_id_ != ::getpid()) continue;
    run_interruptibly([session] {
      const Waiting waiting{session->waiting_threads_};
      const Turn place{session->queue_, patience_at_exit};
      const Turn turn{session->turn_, patience_at_exit};
      if (turn) session->job_.leave();
    });
  }
}

void Session::leave() {
  const pybind11::gil_scoped_release released;
  run_interruptibly([this] {
    const Turn turn = wait_for_turn([] {});
    job_.leave();
  });
}

void Session::defer(std::function<void()> chore) {
  const std::scoped_lock lock{deferring_};
  deferred_.push_back(std::move(chore));
}

Session::Turn Session::wait_for_turn(void (*meanwhile)()) {
  if (::getpid() != process_id_) {
    throw MisuseError("a forked process has no part in its parent's job. Use it in the parent");
  }
  const Waiting waiting{waiting_threads_};
  while (true) {
    if (const Turn place{queue_, signal_interval}) {
      if (Turn turn{turn_, signal_interval}) return turn;
    }
    // With no lock held, because a signal handler may itself use the job.
    meanwhile();
  }
}

void Session::run_deferred() {
  std::vector<std::function<void()>> chores;
  {
    const std::scoped_lock lock{deferring_};
    chores.swap(deferred_);
  }
  for (const auto& chore : chores) chore();
}

}  // namespace relay::python
