#include "state/failing.hpp"

#include <chrono>
#include <exception>
#include <new>
#include <thread>

#include "os/descriptor.hpp"
#include "os/text.hpp"
#include "state/job_access.hpp"

namespace relay::state {
namespace {

constexpr const char* too_little_memory = "too little memory for a State: ";
constexpr const char* too_few_descriptors = "too few descriptors for a State: ";

}  // namespace

Failure describe_exception() {
  try {
    throw;
  } catch (const MisuseError& error) {
    return {Reason::misuse, {}, error.what()};
  } catch (const std::bad_alloc& error) {
    const char* const cause = cause_of(error, "the system refused an allocation");
    return {Reason::aborted, {}, std::string{too_little_memory} + cause};
  } catch (const os::OutOfMemory& error) {
    return {Reason::aborted, {}, concat(too_little_memory, error.what())};
  } catch (const os::Exhausted& error) {
    return {Reason::aborted, {}, concat(too_few_descriptors, error.what())};
  } catch (const std::exception& error) {
    return {Reason::aborted, {}, error.what()};
  } catch (...) {
    return {Reason::aborted, {}, "an exception that is no std::exception"};
  }
}

Failure await_failure(const Job& job) {
  while (true) {
    if (const std::optional<Failure> failure = job.failure()) return *failure;
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
}

bool abort_for(Job job, const Failure& error) {
  const Rank rank = job.rank();
  const std::string message =
      concat("rank ", rank, " (on ", job.host_of(rank), "): ", error.message);
  if (error.message.starts_with(too_little_memory)) {
    job.abort_for_memory(message);
  } else if (error.message.starts_with(too_few_descriptors)) {
    JobAccess{job}.abort_for_descriptors(message);
  } else {
    job.abort(message, error.reason);
  }
  const Reason verdict = await_failure(job).reason;
  return verdict == Reason::aborted || verdict == Reason::misuse;
}

}  // namespace relay::state
