#include "team/job_failed.hpp"

#include <chrono>
#include <new>
#include <thread>

#include "system/memory_gate.hpp"

namespace kmer {

void ErrorGuard::run(relay::Job job, const std::function<void()>& work) {
  try {
    if (error_) std::rethrow_exception(error_);
    return work();
  } catch (const OverLimit& refusal) {
    error_ = std::current_exception();
    abort(job, refusal.message());
  } catch (const std::bad_alloc&) {
    error_ = std::current_exception();
    job.abort_for_memory(out_of_memory("the system refused an allocation"));
  } catch (const std::exception& error) {
    error_ = std::current_exception();
    abort(job, error.what());
  }
  // Several processes may abort at once. Waiting tells each which message the job has settled on.
  while (!job.failure()) std::this_thread::sleep_for(std::chrono::milliseconds{1});
  throw JobFailed{*job.failure()};
}

void ErrorGuard::abort(relay::Job& job, const std::string& message) const {
  if (way_out_) way_out_(message);
  job.abort(message);
}

}  // namespace kmer
