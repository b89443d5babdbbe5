#include "shared_job.hpp"

#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>

// Null unless the program is linked with OpenSHMEM.
extern "C" [[gnu::weak]] int shmem_my_pe();
extern "C" [[gnu::weak]] int shmem_n_pes();

namespace relay::convey {
namespace {

relay_job* joined_job = nullptr;
pid_t joined_process = 0;

void leave() {
  // A forked child inherits the exit handlers, but has no part in the job.
  if (::getpid() == joined_process) relay_job_leave_at_exit(joined_job);
}

/// Otherwise the program would push to one PE and Relay would deliver to another.
bool agrees_with_shmem(const relay_job* job) {
  if (shmem_my_pe == nullptr || shmem_n_pes == nullptr) return true;
  if (shmem_my_pe() == relay_job_rank(job) && shmem_n_pes() == relay_job_size(job)) return true;
  std::fprintf(stderr,
               "convey: OpenSHMEM's PE %d of %d is Relay's rank %d of %d. Start the program with a "
               "launcher that both know, such as oshrun or srun\n",
               shmem_my_pe(), shmem_n_pes(), relay_job_rank(job), relay_job_size(job));
  return false;
}

relay_job* join() {
  if (relay_job_join(nullptr, &joined_job) != RELAY_OK) {
    std::fprintf(stderr, "convey: %s\n", relay_error_message());
    return nullptr;
  }
  joined_process = ::getpid();
  std::atexit(leave);
  if (agrees_with_shmem(joined_job)) return joined_job;
  relay_job_abort(joined_job, "OpenSHMEM and Relay number the processes differently");
  return nullptr;
}

void await_failure() {
  // A forked child can't abort the job, and would never hear of a failure.
  if (::getpid() != joined_process) return;
  relay_failure failure;
  while (relay_job_failure(joined_job, &failure) == 0) ::usleep(1000);
}

}  // namespace

relay_job* shared_job() {
  static relay_job* const job = join();
  return job;
}

void abort_and_wait(const char* message) {
  if (relay_job_abort(joined_job, message) == RELAY_OK) await_failure();
}

void report_lack_and_wait() {
  std::array<char, 64> message{};
  static_cast<void>(std::snprintf(message.data(), message.size(), "rank %d is out of memory",
                                  relay_job_rank(joined_job)));
  if (relay_job_abort_for_memory(joined_job, message.data()) == RELAY_OK) await_failure();
}

void give_up(const char* call, const char* message) {
  std::fprintf(stderr, "%s: rank %d gives up, because the epoch failed: %s\n", call,
               relay_job_rank(joined_job), message);
  // In good order, so that the others don't count this process in the same list.
  leave();
  // Without the exit handlers of MPI or OpenSHMEM, which may wait for a process that is gone.
  std::fflush(nullptr);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace relay::convey
