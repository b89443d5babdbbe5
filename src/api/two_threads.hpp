// What a program is told when the thread guard has refused one of its threads.
#pragma once

#include <string>

#include "os/text.hpp"
#include "relay/job.hpp"

namespace relay {

inline std::string two_threads_message(const Job& job) {
  return concat("rank ", job.rank(), " (on ", job.host_of(job.rank()),
                ") was called by two threads at once, or through another thread's handle. Let each "
                "make a ThreadHandle of its own, or hold one lock around every call on the job's "
                "conveyors and containers");
}

}  // namespace relay
