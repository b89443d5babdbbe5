// What becomes of a job when an exception has cut short a step of Relay's.
#pragma once

#include <exception>
#include <new>
#include <string>

#include "os/lack.hpp"
#include "os/text.hpp"
#include "relay/job.hpp"

namespace relay {

/// For a process that was refused memory for updates that have to wait.
inline void abort_for_refused_overflow(Job& job, const std::string& cause) {
  job.abort_for_memory(concat("rank ", job.rank(), " (on ", job.host_of(job.rank()),
                              ") has too little memory: ", cause),
                       Reason::overflow);
}

/// Call it in a catch block. A process that lacks a resource is lost, and the others go on. Any
/// other exception aborts the job. `what` follows the name of this process in the message.
inline void abort_for_exception(Job& job, const char* what) {
  const std::string who = concat("rank ", job.rank(), " (on ", job.host_of(job.rank()), ") ");
  try {
    throw;
  } catch (const std::bad_alloc& error) {
    job.abort_for_memory(concat(
        who, "has too little memory: ", cause_of(error, "the system refused an allocation")));
  } catch (const std::exception& error) {
    const std::string message = concat(who, what, ": ", error.what());
    if (const char* const resource = os::lack_behind(error))
      return job.abort_for_lack(resource, message);
    job.abort(message);
  } catch (...) {
    job.abort(who + what);
  }
}

}  // namespace relay
