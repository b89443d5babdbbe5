#include "job/exit_witness.hpp"

#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <mutex>
#include <utility>
#include <vector>

#include "os/lasting.hpp"

namespace relay {
namespace {

struct Witnesses {
  std::mutex mutex;
  /// A process may be in several jobs.
  std::vector<std::weak_ptr<SharedLedger>> ledgers;
  /// A process may join again as it exits, after the handler has run.
  bool has_handler = false;
};

/// A forked child inherits the exit handlers, and perhaps a mutex that is locked.
std::atomic<pid_t> joined_process = 0;

void record_exit() {
  if (joined_process != ::getpid()) return;
  auto& witnesses = os::lasting<Witnesses>();
  const std::scoped_lock lock{witnesses.mutex};
  witnesses.has_handler = false;
  for (const auto& memory : std::exchange(witnesses.ledgers, {})) {
    const auto ledger = memory.lock();
    if (ledger && ledger->header().conduct.process_id == ::getpid())
      ledger->header().conduct.has_chosen_to_end = true;
  }
}

void record_exit_code(int status, void* record) {
  constexpr int bits_that_a_parent_gets = 0xff;
  Conduct& conduct = *static_cast<Conduct*>(record);
  // A forked child inherits the exit handlers.
  if (conduct.process_id == ::getpid()) conduct.exit_code = status & bits_that_a_parent_gets;
}

}  // namespace

void witness_exit(const std::shared_ptr<SharedLedger>& memory) {
  auto& witnesses = os::lasting<Witnesses>();
  const std::scoped_lock lock{witnesses.mutex};
  joined_process = ::getpid();
  std::erase_if(witnesses.ledgers, [](const auto& ledger) { return ledger.expired(); });
  witnesses.ledgers.push_back(memory);
  if (!witnesses.has_handler) witnesses.has_handler = std::atexit(record_exit) == 0;
}

void witness_exit_code(const SharedLedger& ledger) {
  // Unlike those of atexit(), a handler of on_exit() outlasts the dlclose() of its code.
  os::keep_this_code_loaded();
  ::on_exit(record_exit_code, &ledger.map_conduct_for_good());
}

}  // namespace relay
