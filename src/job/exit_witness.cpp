#include "job/exit_witness.hpp"

#include <dlfcn.h>
#include <unistd.h>

#include <cstdlib>
#include <list>
#include <mutex>

namespace relay {
namespace {

struct ExitWitness {
  std::weak_ptr<SharedLedger> memory;

  ~ExitWitness() {
    const auto ledger = memory.lock();
    if (ledger && ledger->header().conduct.process_id == ::getpid())
      ledger->header().conduct.has_chosen_to_end = true;
  }
};

void record_exit_code(int status, void* record) {
  constexpr int bits_that_a_parent_gets = 0xff;
  Conduct& conduct = *static_cast<Conduct*>(record);
  // A forked child inherits the exit handlers.
  if (conduct.process_id == ::getpid()) conduct.exit_code = status & bits_that_a_parent_gets;
}

/// Unlike those of atexit(), a handler of on_exit() outlasts the dlclose() of its code.
void keep_this_code_loaded() {
  Dl_info object{};
  if (::dladdr(reinterpret_cast<void*>(&record_exit_code), &object) == 0) return;
  // It fails for the main program, which stays anyway.
  if (::dlopen(object.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE) == nullptr) ::dlerror();
}

}  // namespace

void witness_exit(const std::shared_ptr<SharedLedger>& memory) {
  static std::mutex mutex;
  // A process may be in several jobs.
  static std::list<ExitWitness> witnesses;
  const std::scoped_lock lock{mutex};
  witnesses.remove_if([](const ExitWitness& witness) { return witness.memory.expired(); });
  witnesses.emplace_back().memory = memory;
}

void witness_exit_code(const SharedLedger& ledger) {
  keep_this_code_loaded();
  ::on_exit(record_exit_code, &ledger.map_conduct_for_good());
}

}  // namespace relay
