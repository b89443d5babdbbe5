// The private members of Job that the functions of this folder use outside a Keeper.
#pragma once

#include "job/custody.hpp"
#include "relay/job.hpp"

namespace relay::state {

struct JobAccess {
  Custody& custody() { return job.custody(); }
  int first_generation() const { return job.first_generation(); }
  std::uint64_t run_key() const { return job.run_key(); }
  std::vector<std::uint64_t>& claims_heard() { return job.claims_heard(); }
  void show_life_during(const std::function<void()>& work) { job.show_life_during(work); }
  void abort_for_descriptors(const std::string& message) { job.abort_for_descriptors(message); }
  void interrupt(const std::string& message) { job.interrupt(message); }

  Job job;
};

}  // namespace relay::state
