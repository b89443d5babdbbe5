#include "state/failing.hpp"

#include <algorithm>
#include <array>
#include <chrono>
#include <exception>
#include <new>
#include <string_view>
#include <thread>
#include <utility>

#include "api/job_access.hpp"
#include "os/lack.hpp"
#include "os/log.hpp"
#include "os/text.hpp"

namespace relay::state {
namespace {

constexpr const char* too_little_memory = "too little memory for a State: ";

/// Each resource, and how a message begins that is about its lack.
constexpr std::array<std::pair<const char*, const char*>, 4> lacks{
    {{"memory", too_little_memory},
     {"descriptors", "too few descriptors for a State: "},
     {"threads", "too few threads for a State: "},
     {"readable input", "its input is unfit: "}}};

}  // namespace

Failure describe_exception() {
  try {
    throw;
  } catch (const MisuseError& error) {
    return {Reason::misuse, {}, error.what()};
  } catch (const std::bad_alloc& error) {
    const char* const cause = cause_of(error, "the system refused an allocation");
    return {Reason::aborted, {}, std::string{too_little_memory} + cause};
  } catch (const std::exception& error) {
    const char* const lacking = os::lack_behind(error);
    for (const auto& [resource, words] : lacks) {
      if (lacking != nullptr && std::string_view{lacking} == resource)
        return {Reason::aborted, {}, concat(words, error.what())};
    }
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
  const auto* const lack = std::ranges::find_if(
      lacks, [&](const auto& entry) { return error.message.starts_with(entry.second); });
  if (lack != lacks.end()) {
    JobAccess{job}.abort_for_lack(lack->first, message);
  } else {
    job.abort(message, error.reason);
  }
  const Reason verdict = await_failure(job).reason;
  return verdict == Reason::aborted || verdict == Reason::misuse;
}

void give_way(const Job& job, const char* how) {
  const std::string message = concat("rank ", job.rank(), " (on ", job.host_of(job.rank()), ") ",
                                     how, ": ", describe_exception().message);
  // The rank that speaks for the job may be a leaver, which reports no failure.
  os::log(os::LogLevel::warn, message);
  JobAccess{job}.interrupt(message);
  await_failure(job);
}

void decline_share(const Job& job) {
  if (!std::exchange(JobAccess{job}.custody().has_no_room, true))
    return give_way(job, "declines its share in a hand-over");
  abort_for(job, describe_exception());
}

}  // namespace relay::state
