// Takes two readings from every process of a job, a moment apart.
#pragma once

#include "stats/canvass.hpp"
#include "status/local_jobs.hpp"

namespace relay::tool {

struct SurveyTerms {
  Duration interval{};
  /// Left empty, it grows with the job.
  std::optional<Duration> patience;
};

struct Observation {
  insight::Response response = insight::Response::unreachable;
  /// Both are there if it replied. Either may be of another generation than the survey's roster.
  insight::Reading before;
  insight::Reading after;
};

struct Survey {
  /// The latest that any process knew.
  Roster roster;
  /// By rank.
  std::vector<Observation> observations;
};

/// Who is in a job, as a process on this host knows.
struct JobView {
  Roster roster;
  /// The one that has answered. Others in /proc may be in a container with a network of its own.
  Member node_mate;

  insight::Addressee addressee(Rank rank) const;
};

// Both throw Error if no process on this host will say who is in the job.
JobView view_of(const LocalJob& job, Duration patience);
Survey survey(const LocalJob& job, const SurveyTerms& terms);

}  // namespace relay::tool
