// The variables that hold for a whole job. A launcher that comes to a running job takes them from
// it, since a process that differed would end the job. Those of node rank 0 at the start count.
#pragma once

#include <string>
#include <vector>

namespace relay::tool {

/// Their values here, in a fixed order. One that is not set is empty.
std::vector<std::string> read_job_settings();
/// Puts the job's into this launcher's environment, and logs each that it was given otherwise.
void adopt_job_settings(const std::vector<std::string>& values);

}  // namespace relay::tool
