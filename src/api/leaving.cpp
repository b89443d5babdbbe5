// Where a Job's generations meet the hand-over of committed state.
#include <chrono>
#include <exception>
#include <utility>

#include "job/process.hpp"
#include "relay/job.hpp"
#include "state/hand_over.hpp"

namespace relay {

Job Job::enter(std::shared_ptr<Process> process, std::shared_ptr<Generation> generation) {
  Job job{std::move(process), std::move(generation)};
  const bool is_due = job.generation_->roster.begins_with_hand_over;
  if (is_due && state::take_part_in_hand_over(job, job.custody())) job.note_progress();
  return job;
}

void Job::hand_over() {
  if (custody().stores.empty()) return;
  std::shared_ptr<Generation> latest = process_->latest_generation();
  if (!latest) return;
  const auto regroup_with_the_rest = [&] {
    // Whether to wait for replacements is for those that stay.
    const RegroupOptions options{.replacement_wait = std::chrono::seconds{0}};
    latest = process_->regroup(*latest, options, {.asks_for_hand_over = true});
    return Job{process_, latest};
  };
  try {
    state::hand_over({process_, latest}, custody(), process_->has_finished(),
                     regroup_with_the_rest);
  } catch (const std::exception&) {
    // That is not in good order, so any that go on must get it in a list.
    process_->note_failure(*latest);
    leave_at_exit();
    throw;
  }
}

state::Custody& Job::custody() {
  return process_->custody();
}

}  // namespace relay
