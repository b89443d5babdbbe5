// Holds a job's history against the contract. It knows nothing of how Relay works.
#pragma once

#include <string>

#include "check/history.hpp"
#include "check/losses.hpp"
#include "check/report.hpp"

namespace chaos {

/// Runs all of the checks below.
Report check(const History& history);

/// P1, P2 and P3.
void check_delivery(const History& history, const Generation& generation, Report& report);
/// P4, P5 and P6, and the detection times.
void check_failures(const History& history, const Generation& generation, Report& report);
/// Who went on from this generation, and who was refused.
void check_regroups(const History& history, const Generation& generation, Report& report);

/// P11, if the job kept state.
void check_state(const History& history, Report& report);

/// "rank 3 of generation 1".
std::string name_member(const Generation& generation, Rank rank);

}  // namespace chaos
