// How Python's threads share a job, which only one thread at a time may use, and how Ctrl-C gets
// through to a call that waits. Every call into the library goes through call() or wait_for().
#pragma once

#include <pybind11/pybind11.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "abandonment.hpp"
#include "relay/job.hpp"

namespace relay::python {

/// How often a call that waits lets Python look at its signals.
inline constexpr std::chrono::milliseconds signal_interval{50};

/// Once the interpreter is ending, Python ends any other thread that wants the GIL by unwinding its
/// stack, which aborts the process at the first destructor or catch block. So such a thread stops
/// here instead, for good. Not inlined, since a destructor's own frame can't be unwound.
[[gnu::noinline]] void run_or_park(const std::function<void()>& needs_gil);

/// As pybind11::gil_scoped_release, but safe in a daemon thread.
class WithoutGil {
 public:
  WithoutGil();
  WithoutGil(const WithoutGil&) = delete;
  WithoutGil& operator=(const WithoutGil&) = delete;
  ~WithoutGil();
};

/// Takes the GIL, runs Python's signal handlers, and throws what they raise.
void check_signals();

/// Runs work() on a thread of its own, because the library's waits can't be interrupted. Call it
/// without the GIL. If a signal handler raises, the work goes on and its result is dropped, so it
/// must own all that it uses.
template <typename Work>
auto run_interruptibly(Work work) {
  // The work lets go of what it holds before the call returns, so the script's drop is the last.
  std::packaged_task<decltype(work())()> task{
      [work = std::move(work)]() mutable { return Work{std::move(work)}(); }};
  auto result = task.get_future();
  std::thread{std::move(task)}.detach();
  while (result.wait_for(signal_interval) != std::future_status::ready) check_signals();
  return result.get();
}

/// This process's part in a job, through all its generations. It lasts as long as the process, so
/// that the garbage collector never decides when a process leaves.
class Session {
 public:
  static Session& open(const Job& job);
  /// Leaves every job that is not in the middle of a call. The others see the rest as crashed.
  static void leave_all(bool for_a_lack);

  /// For work that waits for nobody. Runs it in this thread's turn, without the GIL.
  template <typename Work>
  auto call(Work work) {
    const WithoutGil released;
    const Turn turn = wait_for_turn(check_signals);
    run_deferred();
    return work();
  }

  /// For work that only reads. A resumable phase lets it in, since that phase may be
  /// waiting for this thread.
  template <typename Work>
  auto look(Work work) {
    const WithoutGil released;
    const Turn turn = wait_to_look();
    return work();
  }

  /// While one exists, the resumable phase that has the turn leaves the job alone.
  class Loan {
   public:
    explicit Loan(Session& session) : session_(session) { session_.set_lent(true); }
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    ~Loan() { session_.set_lent(false); }

   private:
    Session& session_;
  };

  /// For work that waits for other processes. See run_interruptibly().
  template <typename Work>
  auto wait_for(Work work) {
    reject_if_making_slices();
    const WithoutGil released;
    return run_interruptibly([this, work = std::move(work)]() mutable {
      const Turn turn = wait_for_turn([] {});
      run_deferred();
      return work();
    });
  }

  /// Returns at once. Another thread runs the work in its turn, and then tells `end` what it threw.
  void start(std::function<void()> work, std::function<void(std::exception_ptr)> end);

  /// Makes an object that is destroyed at the start of the first call after its last use. If it has
  /// a member `is_open`, that says whether doing so gives up an epoch.
  template <typename T, typename... Arguments>
  std::shared_ptr<T> make(const Arguments&... arguments) {
    const auto destroy = [this](T* object) {
      if constexpr (requires { object->is_open; }) {
        if (object->is_open) {
          give_up(object->job(), "destroyed a conveyor in the middle of an epoch",
                  Abandonment::Why::unseen);
        }
      }
      defer([object] { delete object; });
    };
    return {new T(arguments...), destroy};
  }

  /// Has the next call run this first. An exception on its way out of a script drops conveyors and
  /// epochs, which would fail the job with nobody named. Put off, that comes after leave().
  void defer(std::function<void()> chore);

  /// Needs no turn. `how` says what this rank has done with its epoch.
  void give_up(const Job& job, const std::string& how, Abandonment::Why why);
  void note_own_trouble(bool is_lack) { abandonment_.note_own_trouble(is_lack); }
  void note_epoch_begun() { abandonment_.note_epoch_begun(); }
  void spare_the_others(const Job& job) { abandonment_.spare_the_others(job); }
  void note_regroup(const Job& job) { latest_ = job.generation_; }
  /// It also ends the wait of another thread that has the turn.
  void abort(Job& job, const std::string& message);

  static const std::shared_ptr<Generation>& generation_of(const Job& job) {
    return job.generation_;
  }
  static Process& process_of(const Job& job) { return *job.process_; }

  /// Whether another thread is waiting for its turn.
  bool is_wanted() const { return waiting_threads_.load(std::memory_order_relaxed) > 0; }

  /// While this thread makes the slices of a phase that has the turn, the calls of all threads are
  /// refused, but for look() and abort().
  void set_making_slices(bool is_making);

  /// From then on, only what Python holds of the job keeps it alive.
  void leave(Job job);
  /// Destroys what has been dropped of the jobs that this process has left.
  static void clear_up();

  /// While Python runs the phase of its own run_with_recovery(). Returns what it was before.
  std::optional<int> set_max_regroups(Job& job, std::optional<int> limit, const std::string& site) {
    return call([&] {
      abandonment_.note_raised(false);
      return job.set_max_regroups(limit, site);
    });
  }
  /// Undoes that. It is no call, since an exception may be on its way out of the script: it waits
  /// for nothing, and runs nothing that has been put off.
  void restore_max_regroups(Job& job, std::optional<int> limit, bool has_raised);

 private:
  using Turn = std::unique_lock<std::timed_mutex>;

  explicit Session(Job job);

  /// Whether to wait for the end of a resumable phase, or to throw MisuseError.
  enum class BesideSlices : std::uint8_t { refuse, wait };

  Turn wait_for_turn(void (*meanwhile)(), BesideSlices beside = BesideSlices::refuse);
  /// One try, which takes a short while.
  Turn try_for_turn();
  bool is_making_slices() const { return slice_maker_.load() != std::thread::id{}; }
  void reject_if_making_slices() const;
  /// A turn of its own, or one that is lent.
  Turn wait_to_look();
  void set_lent(bool is_lent);
  void reject_if_forked() const;
  void run_deferred();

  std::optional<Job> job_;
  std::atomic<bool> has_left_ = false;
  Abandonment abandonment_;
  /// Guarded by the GIL.
  std::weak_ptr<Generation> latest_;
  int process_id_;
  /// Held while waiting for the turn, so that a thread that has just had one can't jump the queue.
  std::timed_mutex queue_;
  std::timed_mutex turn_;
  std::atomic<int> waiting_threads_ = 0;
  std::atomic<std::thread::id> slice_maker_ = std::thread::id{};
  /// Held during a borrowed turn.
  std::timed_mutex lending_;
  bool is_lent_ = false;
  std::mutex deferring_;
  std::vector<std::function<void()>> deferred_;
};

/// How long a call that loops may keep its turn: until signals are due or another thread wants one.
class Stint {
 public:
  explicit Stint(const Session& session) : session_(session) {}

  bool is_over() const { return session_.is_wanted() || Clock::now() >= end_; }

 private:
  using Clock = std::chrono::steady_clock;

  const Session& session_;
  Clock::time_point end_ = Clock::now() + signal_interval;
};

/// What Python holds of a job.
struct JobHandle {
  Session* session;
  Job job;
};

}  // namespace relay::python
