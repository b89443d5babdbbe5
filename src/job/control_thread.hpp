// The thread that answers for a process while its application is busy. The application's thread
// never touches the control plane: it hands over an errand, and sleeps until that is finished.
#pragma once

#include <atomic>
#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>

#include "bootstrap/shared_ledger.hpp"
#include "job/control_plane.hpp"
#include "job/work_watch.hpp"

namespace relay {

class ControlThread {
 public:
  /// Run on the control thread after each step, until it returns true.
  using Errand = std::function<bool(ControlPlane& plane, Time now)>;

  /// `ledger` is the memory that `parts` has. For `work_flag`, see detail::WorkFlag.
  ControlThread(const Secret& secret, const Timeouts& timeouts, SharedLedger& ledger,
                std::atomic<bool>& work_flag, ControlPlane::Parts parts);
  /// Leaves the job in good order.
  ~ControlThread();
  /// What the destructor tells the agent.
  void set_notice(Leave notice) { notice_ = notice; }

  /// Rethrows what the errand throws, or what the control plane does in the meantime. If it takes
  /// long, the caller's thread calls `meanwhile`, which returns when to call it again.
  void run(const Errand& errand, const std::function<Duration()>& meanwhile = {});

 private:
  void serve(SharedLedger& ledger);
  void look_for_work(Time now);
  void continue_errand(Time now);
  void finish_errand(std::exception_ptr error);

  Attendance& attendance_;
  WorkWatch work_watch_;
  Switchboard switchboard_;
  /// Shared with the ledgers, which may outlive this.
  std::shared_ptr<os::Bell> bell_;
  os::Readiness bell_readiness_;
  ControlPlane plane_;

  std::mutex mutex_;
  std::condition_variable errand_finished_;
  const Errand* errand_ = nullptr;
  std::exception_ptr error_;
  bool is_stopping_ = false;
  /// The control thread reads it only once `is_stopping_`.
  Leave notice_;
  std::thread thread_;
};

}  // namespace relay
