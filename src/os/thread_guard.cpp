// The slow half of ThreadGuard: how the favour passes from one thread to another.
#include "relay/base/detail/thread_guard.hpp"

#include <linux/membarrier.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <optional>
#include <thread>

#include "os/lasting.hpp"
#include "relay/base/error.hpp"

namespace relay::detail {
namespace {

/// Taking over costs system calls, so threads that take turns under a lock must stay unfavoured.
constexpr int entries_in_a_row_for_favour = 1024;

bool ask_membarrier(int command) {
  return ::syscall(SYS_membarrier, command, 0, 0) == 0;
}

/// Acts as a full fence at some point of every other thread.
void fence_all_threads() {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (ask_membarrier(MEMBARRIER_CMD_PRIVATE_EXPEDITED)) return;
  if (ask_membarrier(MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED) &&
      ask_membarrier(MEMBARRIER_CMD_PRIVATE_EXPEDITED)) {
    return;
  }
  // A sandbox may forbid the call. Stores leave a core's buffer in far less time than this.
  std::this_thread::sleep_for(std::chrono::milliseconds{1});
}

thread_local bool is_exiting = false;

}  // namespace

struct ThreadGuard::Registry {
  Registry() {
    ::pthread_atfork([] { registry().mutex.lock(); }, [] { registry().mutex.unlock(); },
                     [] { registry().shut_out_child(); });
  }

  void shut_out_child() {
    // A handler may have forked.
    own_marks.inside = nullptr;
    for (ThreadGuard* const guard : guards) {
      guard->is_inherited_ = true;
      guard->end_favour();
    }
    mutex.unlock();
  }

  /// Covers `guards`, each one's gates, and every change of favour. A favoured thread takes it as
  /// it exits, so whoever holds it may read that thread's marks.
  std::mutex mutex;
  std::vector<ThreadGuard*> guards;
};

ThreadGuard::Registry& ThreadGuard::registry() {
  return os::lasting<Registry>();
}

/// A thread's marks go with it, and a later thread's may get the same address.
struct ThreadGuard::ThreadExit {
  /// Returns whether this thread's exit will be noticed. A thread-local's destructor would never
  /// run if the thread's first call came from the destructor of one of the program's keys.
  static bool watch() {
    static const std::optional<pthread_key_t> key = make_key();
    return key && !is_exiting && ::pthread_setspecific(*key, &own_marks) == 0;
  }

  static std::optional<pthread_key_t> make_key() {
    os::keep_this_code_loaded();
    pthread_key_t key{};
    return ::pthread_key_create(&key, notice) == 0 ? std::optional{key} : std::nullopt;
  }

  static void notice(void* marks) {
    is_exiting = true;
    const std::scoped_lock lock{registry().mutex};
    for (ThreadGuard* const guard : registry().guards) {
      if (guard->favoured_ == marks) guard->end_favour();
    }
  }
};

ThreadGuard::ThreadGuard() {
  const std::scoped_lock lock{registry().mutex};
  registry().guards.push_back(this);
}

ThreadGuard::~ThreadGuard() {
  const std::scoped_lock lock{registry().mutex};
  std::erase(registry().guards, this);
}

ThreadMarks& ThreadGuard::find_marks() const {
  return own_marks;
}

void ThreadGuard::reject_if_inherited() const {
  if (!is_inherited_) return;
  throw MisuseError(
      "this process is a fork of the one that joined the job, and can't use it. Have the child "
      "hand its results to its parent");
}

ThreadGuard::Admission ThreadGuard::admit_unfavoured(const ThreadGuard* outer) {
  if (is_inherited_) own_marks.inside = outer;
  reject_if_inherited();
  if (is_taken_.exchange(true, std::memory_order_acquire)) return refuse(outer);
  const ThreadMarks* const favoured = favoured_;
  if (favoured != nullptr && favoured != &own_marks && !take_over()) {
    const Admission refusal = refuse(outer);
    is_taken_.store(false, std::memory_order_release);
    return refusal;
  }
  count_entry();
  return Admission::holds_the_flag;
}

ThreadGuard::Admission ThreadGuard::refuse(const ThreadGuard* outer) {
  own_marks.inside = outer;
  has_refused_ = true;
  return Admission::refused;
}

/// Returns false if the favoured thread is inside.
bool ThreadGuard::take_over() {
  const std::scoped_lock lock{registry().mutex};
  const ThreadMarks* const favoured = favoured_;
  if (favoured == nullptr) return true;
  if (open_to_.exchange(nullptr) != nullptr) fence_all_threads();
  if (favoured->inside.load(std::memory_order_acquire) == this) return false;
  // Only now, since a thread that is inside may open gates.
  if (close_gates() || has_refused()) {
    fence_all_threads();
    // It may be passing a gate of another job.
    const void* const passing = favoured->passing.load(std::memory_order_acquire);
    if (std::ranges::find(gates_, passing) != gates_.end()) return false;
  }
  favoured_ = nullptr;
  return true;
}

/// The first thread of all is favoured at once.
void ThreadGuard::count_entry() {
  if (candidate_ != &own_marks) {
    entries_to_favour_ = candidate_ == nullptr ? 0 : entries_in_a_row_for_favour;
    candidate_ = &own_marks;
  }
  if (entries_to_favour_ > 0) {
    --entries_to_favour_;
  } else if (ThreadExit::watch()) {
    const std::scoped_lock lock{registry().mutex};
    favoured_ = open_to_ = &own_marks;
  }
}

/// Returns whether any was open.
bool ThreadGuard::close_gates() {
  bool was_any_open = false;
  for (Gate* const gate : gates_) was_any_open |= gate->key_.exchange(Gate::closed) != Gate::closed;
  return was_any_open;
}

/// The favoured thread must be outside.
void ThreadGuard::end_favour() {
  open_to_ = nullptr;
  close_gates();
  favoured_ = nullptr;
}

void ThreadGuard::add(Gate& gate) {
  const std::scoped_lock lock{registry().mutex};
  gates_.push_back(&gate);
}

void ThreadGuard::remove(Gate& gate) {
  const std::scoped_lock lock{registry().mutex};
  std::erase(gates_, &gate);
}

}  // namespace relay::detail
