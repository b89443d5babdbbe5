// A process's part in `relay status` and RELAY_STATS: it keeps the logbook, answers enquiries on
// the control thread, and sees to the statistics file as the process leaves.
//
// The file is written by the lowest rank that is still there. A process that leaves before that one
// hands its account in, and those that have not yet left are asked for theirs. One that
// takes accounts while a lower rank is paused passes them on, should that one wake in time.
// Final accounts also go into the host's AccountStore, for a later writer there or for `relay run`.
// A writer that has joined since the launch learns of earlier members from there, and from the
// accounts of a few others. Nothing is asked for that.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "insight/account_store.hpp"
#include "insight/canvass.hpp"
#include "insight/logbook.hpp"
#include "insight/stats_file.hpp"
#include "job/generation.hpp"
#include "os/descriptor.hpp"

namespace relay {

class Observer {
 public:
  explicit Observer(const Attendance& attendance);

  using Resign = std::function<void(bool awaits_ruling)>;

  // For the application's thread.

  insight::Logbook& logbook() { return logbook_; }
  /// Before there is a control thread.
  void use(insight::AccountStore store) { store_ = std::move(store); }
  /// The process has joined.
  void open(const Secret& secret, std::shared_ptr<const Generation> first);
  /// The process has regrouped.
  void enter(std::shared_ptr<const Generation> next);
  /// Notes the time of the current generation's failure, if it has failed.
  void look_for_failure();
  /// Call while the control thread still answers. With RELAY_STATS it waits for other processes,
  /// for a bounded time. Trouble is logged, and never thrown. It calls `resign` before it waits for
  /// any, so that a paused one does not hold back the news that this one has left. A process
  /// `has_finished` if it has no epoch under way, and has been told of no failure.
  void close(bool has_finished, const Resign& resign);

  /// For the control thread. Nothing if the bytes are not an enquiry.
  std::optional<wire::Bytes> answer(std::span<const std::byte> bytes, Time now);

 private:
  enum class Handover { accepted, declined, unanswered };

  // These need the lock.
  insight::Reply reply_to(const insight::Question& question, Time now);
  /// A program may end with exit(). That is no failure until a process needs the job again.
  void record_failure(Time now, bool overlooks_exits = false);
  insight::Summary& summary();
  /// With the members so far, if this is one of the few that tell a newcomer of them.
  insight::Account account_for_writer();
  void keep_failures(insight::Account own, const insight::Summary& written) const;
  void hold(const insight::Account& account);
  std::vector<insight::Addressee> yet_to_report(const RankSet& absent);

  /// Returns whether the current generation has failed, with a verdict or without.
  bool await_verdict(bool has_finished, const Resign& resign);
  void see_to_statistics(bool has_finished, const Resign& resign);
  /// Returns false if it falls to this process to write the file. It adds those that it has waited
  /// for in vain to `absent`, which starts as the lost.
  bool leave_it_to_a_lower_rank(const insight::Edition& edition, const insight::Account& account,
                                RankSet& absent);
  /// Hands in the accounts that it holds, and its own.
  Handover hand_over(Rank writer, const insight::Account& own, Duration patience);
  Handover hand_in(Rank writer, const insight::Account& account, Duration patience);
  /// Adds to `absent` those of the next possible writers that do not answer.
  void call_the_roll(Rank first, RankSet& absent);
  void collect_accounts(const insight::Edition& edition, const RankSet& absent);
  bool is_collected(const insight::Edition& edition);
  insight::Addressee addressee(Rank rank) const;

  const Attendance& attendance_;
  const std::optional<std::filesystem::path> stats_path_;
  insight::Logbook logbook_;
  std::optional<Secret> secret_;
  os::Descriptor card_;
  insight::AccountStore store_;

  /// The application's thread alone changes the generations, and reads them without the lock.
  std::mutex mutex_;
  std::shared_ptr<const Generation> first_;
  std::shared_ptr<const Generation> current_;
  std::optional<insight::Summary> summary_;
  /// Those in the summary that a lower rank may yet want.
  std::vector<insight::Account> held_;
  /// By incarnation, the accounts of the writers that have asked for this one's.
  std::map<std::uint64_t, insight::Account> earlier_writers_;
  /// A lower rank has its account, so it would take any other along as it leaves.
  bool has_handed_in_ = false;
  std::condition_variable account_arrived_;
  /// The latest stage of the job for which a writer has taken this process's account.
  std::optional<std::uint64_t> collected_stage_;
  bool is_written_as_done_ = false;
};

}  // namespace relay
