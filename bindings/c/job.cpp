// The functions of relay.h that deal with a job.
#include "job.hpp"

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "errors.hpp"
#include "options.hpp"
#include "relay.h"

using relay::c::guarded;
using relay::c::required;
using relay::c::translate;

namespace {

template <typename Handle>
auto& job_of(Handle* handle) {
  return required(handle, "the job")->job;
}

relay_reason reason_for_c(relay::Reason reason) {
  using relay::Reason;
  switch (reason) {
    case Reason::excluded:
      return RELAY_REASON_EXCLUDED;
    case Reason::misuse:
      return RELAY_REASON_MISUSE;
    case Reason::aborted:
      return RELAY_REASON_ABORTED;
    case Reason::overflow:
      return RELAY_REASON_OVERFLOW;
    case Reason::lost:
      return RELAY_REASON_LOST;
    case Reason::regrouping:
      return RELAY_REASON_REGROUPING;
    case Reason::broken_link:
      break;
  }
  return RELAY_REASON_BROKEN_LINK;
}

relay::Group group_from_c(const relay_group& group) {
  required(group.broadcast, "the group's broadcast");
  const auto broadcast = [group](std::span<std::byte> bytes) {
    const int code = group.broadcast(bytes.data(), bytes.size(), group.context);
    if (code == 0) return;
    throw relay::StartupError("the job did not start: the group's broadcast returned " +
                              std::to_string(code));
  };
  return {group.rank, group.size, broadcast};
}

int store_if_known(std::optional<relay::Rank> rank, int* answer) {
  required(answer, "the place for the rank");
  if (rank) *answer = *rank;
  return rank ? 1 : 0;
}

}  // namespace

const char* relay_version() {
  return RELAY_VERSION;
}

int relay_job_join(const relay_job_options* options, relay_job** job) {
  return guarded([&]() -> int {
    *required(job, "the place for the job") = nullptr;
    *job = new relay_job{relay::Job::join(translate(options))};
    return RELAY_OK;
  });
}

int relay_job_join_group(const relay_group* group, const relay_job_options* options,
                         relay_job** job) {
  return guarded([&]() -> int {
    *required(job, "the place for the job") = nullptr;
    const relay::Group members = group_from_c(*required(group, "the group"));
    *job = new relay_job{relay::Job::join(members, translate(options))};
    return RELAY_OK;
  });
}

int relay_job_leave(relay_job* job) {
  return guarded([&]() -> int {
    job_of(job).leave();
    return RELAY_OK;
  });
}

int relay_job_leave_at_exit(relay_job* job) {
  return guarded([&]() -> int {
    job_of(job).leave_at_exit();
    return RELAY_OK;
  });
}

void relay_job_free(relay_job* job) {
  delete job;
}

int relay_job_rank(const relay_job* job) {
  return guarded([&] { return job_of(job).rank(); });
}

int relay_job_size(const relay_job* job) {
  return guarded([&] { return job_of(job).size(); });
}

int relay_job_node_count(const relay_job* job) {
  return guarded([&] { return job_of(job).node_count(); });
}

int relay_job_node_of(const relay_job* job, int rank) {
  return guarded([&] { return job_of(job).node_of(rank); });
}

const char* relay_job_host_of(const relay_job* job, int rank) {
  const char* host = nullptr;
  guarded([&]() -> int {
    host = job_of(job).host_of(rank).c_str();
    return RELAY_OK;
  });
  return host;
}

int relay_job_failure(relay_job* job, relay_failure* failure) {
  return guarded([&] {
    required(failure, "the place for the failure");
    std::optional<relay::Failure> found = job_of(job).failure();
    if (!found) return 0;
    const auto is_same = [&](const relay::Failure& known) {
      return known.reason == found->reason && known.lost == found->lost &&
             known.message == found->message;
    };
    if (job->failures.empty() || !is_same(job->failures.back()))
      job->failures.push_back(std::move(*found));
    const relay::Failure& kept = job->failures.back();
    *failure = {reason_for_c(kept.reason), kept.lost.data(), kept.lost.size(),
                kept.message.c_str()};
    return 1;
  });
}

int relay_job_abort(relay_job* job, const char* message) {
  return guarded([&]() -> int {
    job_of(job).abort(required(message, "the message"));
    return RELAY_OK;
  });
}

int relay_job_abort_for_memory(relay_job* job, const char* message) {
  return guarded([&]() -> int {
    job_of(job).abort_for_memory(required(message, "the message"));
    return RELAY_OK;
  });
}

int relay_job_regroup(relay_job* job, const relay_regroup_options* options) {
  return guarded([&]() -> int {
    job->job = job_of(job).regroup(translate(options));
    return RELAY_OK;
  });
}

int relay_job_run_with_recovery(relay_job* job, relay_phase phase, void* context,
                                const relay_recovery_options* options) {
  return guarded([&] {
    required(phase, "the phase");
    int result = RELAY_DONE;
    // Any other error ends the attempts, as an exception would.
    const auto attempt = [&](const relay::Job&) {
      result = phase(job, context);
      return result == RELAY_FAILED ? relay::Status::failed : relay::Status::done;
    };
    const auto failure = job_of(job).run_with_recovery(attempt, translate(options));
    return failure ? relay::c::report(RELAY_FAILED, failure->message) : result;
  });
}

int relay_job_generation(const relay_job* job) {
  return guarded([&] { return job_of(job).generation(); });
}

int relay_job_launch_rank(const relay_job* job, int rank) {
  return guarded([&] { return job_of(job).launch_rank(rank); });
}

int relay_job_missing_ranks(const relay_job* job, int* ranks, size_t capacity) {
  return guarded([&] {
    const std::vector<relay::Rank> missing = job_of(job).missing_ranks();
    if (capacity > 0) required(ranks, "the ranks");
    std::copy_n(missing.begin(), std::min(capacity, missing.size()), ranks);
    return static_cast<int>(missing.size());
  });
}

int relay_job_previous_rank(const relay_job* job, int rank, int* previous) {
  return guarded([&] { return store_if_known(job_of(job).previous_rank(rank), previous); });
}

int relay_job_rank_of_previous(const relay_job* job, int previous, int* rank) {
  return guarded([&] { return store_if_known(job_of(job).rank_of_previous(previous), rank); });
}
