#include "session.hpp"

#include <unistd.h>

#include <exception>
#include <system_error>

#include "job/process.hpp"
#include "os/text.hpp"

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

/// Set while this thread is without the GIL.
thread_local PyThreadState* saved_thread = nullptr;

void give_up_gil() {
  saved_thread = PyEval_SaveThread();
}

void take_gil() {
  run_or_park([] { PyEval_RestoreThread(std::exchange(saved_thread, nullptr)); });
}

/// As pybind11::gil_scoped_acquire, which needs an interpreter that still exists.
class WithGil {
 public:
  WithGil() {
    if (was_without_) take_gil();
  }
  WithGil(const WithGil&) = delete;
  WithGil& operator=(const WithGil&) = delete;
  ~WithGil() {
    if (was_without_) give_up_gil();
  }

 private:
  bool was_without_ = saved_thread != nullptr;
};

}  // namespace

void run_or_park(const std::function<void()>& needs_gil) {
  // The end of a thread is the only unwinding that does not count as an exception.
  struct Guard {
    ~Guard() {
      while (!has_returned && std::uncaught_exceptions() == exceptions) ::pause();
    }
    int exceptions = std::uncaught_exceptions();
    bool has_returned = false;
  } guard;
  needs_gil();
  guard.has_returned = true;
}

WithoutGil::WithoutGil() {
  give_up_gil();
}

WithoutGil::~WithoutGil() {
  take_gil();
}

void check_signals() {
  const WithGil acquired;
  if (PyErr_CheckSignals() != 0) throw pybind11::error_already_set();
}

Session::Session(Job job)
    : job_(std::move(job)), latest_(job_->generation_), process_id_(::getpid()) {}

Session& Session::open(const Job& job) {
  return *all_sessions().emplace_back(new Session{job});
}

void Session::leave_all(bool for_a_lack) {
  const std::vector<Session*> sessions = all_sessions();
  const WithoutGil released;
  for (Session* const session : sessions) {
    if (session->process_id_ != ::getpid() || session->has_left_) continue;
    const auto leave = [session, for_a_lack] {
      const Waiting waiting{session->waiting_threads_};
      const Turn place{session->queue_, patience_at_exit};
      const Turn turn{session->turn_, patience_at_exit};
      if (turn && session->job_) leave_as_lost(*session->job_, for_a_lack);
    };
    try {
      run_interruptibly(leave);
    } catch (const std::system_error&) {
      // There is no thread for it, which may be why the script ends.
      leave();
    }
  }
}

void Session::start(std::function<void()> work, std::function<void(std::exception_ptr)> end) {
  std::thread{[this, work = std::move(work), end = std::move(end)]() mutable {
    std::exception_ptr error;
    try {
      const Turn turn = wait_for_turn([] {}, BesideSlices::wait);
      run_deferred();
      std::exchange(work, nullptr)();
    } catch (...) {
      error = std::current_exception();
    }
    end(error);
  }}.detach();
}

void Session::set_making_slices(bool is_making) {
  std::thread::id self = std::this_thread::get_id();
  if (!is_making) return void(slice_maker_.compare_exchange_strong(self, {}));
  std::thread::id none;
  if (slice_maker_.compare_exchange_strong(none, self)) return;
  throw MisuseError("run_resumable: another resumable phase is running in this process");
}

void Session::reject_if_making_slices() const {
  if (!is_making_slices()) return;
  throw MisuseError(
      "run_resumable: to send or wait meanwhile, make(slice, add) and other threads may use only "
      "the add that it gets");
}

void Session::set_lent(bool is_lent) {
  const std::scoped_lock lock{lending_};
  is_lent_ = is_lent;
}

void Session::leave(Job job) {
  reject_if_making_slices();
  const WithoutGil released;
  run_interruptibly([this, job = std::move(job)]() mutable {
    const Turn turn = wait_for_turn([] {});
    Job{std::move(job)}.leave();
    job_.reset();
    has_left_ = true;
    run_deferred();
  });
}

void Session::clear_up() {
  const std::vector<Session*> sessions = all_sessions();
  for (Session* const session : sessions) {
    if (session->has_left_ && session->process_id_ == ::getpid()) session->call([] {});
  }
}

void Session::restore_max_regroups(Job& job, std::optional<int> limit, bool has_raised) {
  if (::getpid() != process_id_) return;
  abandonment_.note_raised(has_raised);
  // In any case, so that it comes after an earlier one that is still put off.
  defer([job, limit]() mutable { job.restore_max_regroups(limit); });
  if (const Turn turn{turn_, std::try_to_lock}) job.restore_max_regroups(limit);
}

void Session::defer(std::function<void()> chore) {
  const std::scoped_lock lock{deferring_};
  deferred_.push_back(std::move(chore));
}

void Session::give_up(const Job& job, const std::string& how, Abandonment::Why why) {
  if (has_left_) return;
  const std::string message =
      concat("rank ", job.rank(), " (on ", job.host_of(job.rank()), ") ", how);
  defer([this, job, message, why] {
    if (!has_left_) abandonment_.settle(job, message, why);
  });
  abandonment_.tell_the_others_soon(job, message);
}

void Session::abort(Job& job, const std::string& message) {
  abandonment_.note_wish_to_abort();
  const bool is_in_use = ::getpid() == process_id_ && !Turn{turn_, std::try_to_lock};
  const std::shared_ptr<Generation> latest = latest_.lock();
  if (is_in_use && latest) latest->ledger.raise_alarm({Reason::aborted, message});
  const WithoutGil released;
  if (is_making_slices()) {
    const Turn turn = wait_to_look();
    return job.abort(message);
  }
  const Turn turn = wait_for_turn(check_signals, BesideSlices::wait);
  // First, so that an epoch which was given up does not hide the message.
  job.abort(message);
  run_deferred();
}

Session::Turn Session::try_for_turn() {
  const Turn place{queue_, signal_interval};
  return place ? Turn{turn_, signal_interval} : Turn{};
}

void Session::reject_if_forked() const {
  if (::getpid() == process_id_) return;
  throw MisuseError("a forked process has no part in its parent's job. Use it in the parent");
}

Session::Turn Session::wait_for_turn(void (*meanwhile)(), BesideSlices beside) {
  reject_if_forked();
  const Waiting waiting{waiting_threads_};
  while (true) {
    if (beside == BesideSlices::refuse) reject_if_making_slices();
    if (Turn turn = try_for_turn()) return turn;
    // With no lock held, because a signal handler may itself use the job.
    meanwhile();
  }
}

Session::Turn Session::wait_to_look() {
  reject_if_forked();
  for (;; check_signals()) {
    if (is_making_slices()) {
      if (Turn borrowed{lending_}; is_lent_) return borrowed;
      // A phase that has failed ends before its make does.
      if (Turn turn{turn_, std::try_to_lock}) return turn;
      std::this_thread::sleep_for(std::chrono::milliseconds{1});
      continue;
    }
    const Waiting waiting{waiting_threads_};
    if (Turn turn = try_for_turn()) {
      run_deferred();
      return turn;
    }
  }
}

void Session::run_deferred() {
  std::vector<std::function<void()>> chores;
  {
    const std::scoped_lock lock{deferring_};
    chores.swap(deferred_);
  }
  for (const auto& chore : chores) chore();
  abandonment_.throw_if_left_unawares();
}

}  // namespace relay::python
