// The private members of Job that the layers above it use outside a Keeper.
#pragma once

#include "job/custody.hpp"
#include "os/clock.hpp"
#include "relay/job.hpp"
#include "stats/progress.hpp"

namespace relay::state {

class Exchange;

struct JobAccess {
  Custody& custody() { return job.custody(); }
  int first_generation() const { return job.first_generation(); }
  std::uint64_t kernel_of(Rank rank) const { return job.kernel_of(rank); }
  std::uint64_t run_key() const { return job.run_key(); }
  std::vector<std::uint64_t>& claims_heard() { return job.claims_heard(); }
  bool lacks_quorum() const { return job.lacks_quorum(); }
  const std::atomic<bool>& halt_flag() const { return job.halt_flag(); }
  void note_phases_left(bool are_any) { job.note_phases_left(are_any); }
  void note_call_done(bool is_outermost, int first_try_in) {
    job.note_call_done(is_outermost, first_try_in);
  }
  void note_hand_over(const std::vector<Rank>& leavers, bool has_any_declined) {
    job.note_hand_over(leavers, has_any_declined);
  }
  void abort_for_lack(const char* resource, const std::string& message) {
    job.abort_for_lack(resource, message);
  }
  void report_lack_in(const std::function<void()>& work) {
    job.report_lack_in(work, /*spares_a_sound_job=*/false);
  }
  void interrupt(const std::string& message) { job.interrupt(message); }
  void drop_out(const std::string& message) { job.drop_out(message); }
  void report_mismatch(const std::string& message) { job.report_mismatch(message); }
  /// For work that only saves time later. It ends in silence if it is refused memory.
  void do_if_there_is_room(const std::function<void()>& work) noexcept;
  /// See RecoveryFlags for these four.
  bool is_any_host_leaving() const;
  Duration age_of_notice() const;
  bool leaves_at_commit() const;
  void expect_commit(Duration notice_wait, Time due, Time overdue);
  /// Every process calls it, between epochs. Those with notice hand over, and the generation fails.
  void see_leavers_off(Exchange& exchange);
  bool has_seen_leavers_off() { return custody().seen_off_in == job.generation(); }
  /// For `relay status`.
  insight::ProgressBoard& progress();

  Job job;
};

}  // namespace relay::state
