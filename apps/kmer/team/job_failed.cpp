#include "team/job_failed.hpp"

#include <chrono>
#include <new>
#include <system_error>
#include <thread>

#include "reads/file.hpp"
#include "system/memory_gate.hpp"

namespace kmer {
namespace {

/// Of descriptors or threads.
bool is_own_lack(const std::exception& error) {
  if (dynamic_cast<const NoDescriptor*>(&error) != nullptr) return true;
  const auto* const refusal = dynamic_cast<const std::system_error*>(&error);
  return refusal != nullptr && (refusal->code() == std::errc::resource_unavailable_try_again ||
                                refusal->code() == std::errc::too_many_files_open ||
                                refusal->code() == std::errc::too_many_files_open_in_system);
}

}  // namespace

void ErrorGuard::run(relay::Job job, const std::function<void()>& work) {
  try {
    if (error_) std::rethrow_exception(error_);
    return work();
  } catch (const OverLimit& refusal) {
    error_ = std::current_exception();
    stop(job, refusal.message(), /*is_own_lack=*/false);
  } catch (const std::bad_alloc&) {
    error_ = std::current_exception();
    job.abort_for_memory(out_of_memory("the system refused an allocation"));
  } catch (const std::exception& error) {
    error_ = std::current_exception();
    stop(job, error.what(), is_own_lack(error));
  }
  // Several processes may abort at once. Waiting tells each which message the job has settled on.
  while (!job.failure()) std::this_thread::sleep_for(std::chrono::milliseconds{1});
  throw JobFailed{*job.failure()};
}

void ErrorGuard::stop(relay::Job& job, const std::string& message, bool is_own_lack) const {
  if ((is_own_lack || has_elders_) && job.size() > 1) drop_out_(message);
  job.abort(message);
}

}  // namespace kmer
