// A process's part in `relay status` and RELAY_STATS: it keeps the logbook, answers enquiries on
// the control thread, and writes its own line of statistics as it joins and as it leaves.
#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "channel/secret.hpp"
#include "channel/wire.hpp"
#include "job/generation.hpp"
#include "os/descriptor.hpp"
#include "os/usage.hpp"
#include "roster/pace.hpp"
#include "stats/enquiry.hpp"
#include "stats/logbook.hpp"
#include "stats/stats_writer.hpp"

namespace relay {

/// Trouble with the statistics is logged, and never thrown.
class Observer {
 public:
  explicit Observer(const Attendance& attendance);

  // For the application's thread.

  /// Before the process looks for its job, which may never form.
  static void prepare();
  insight::Logbook& logbook() { return logbook_; }
  /// The job has formed. This process may yet wait to be admitted.
  void note_run(const Secret& secret, const Member& self);
  /// The process has joined.
  void open(const Secret& secret, std::shared_ptr<const Generation> first);
  /// The process has regrouped.
  void enter(std::shared_ptr<const Generation> next);
  /// Those of a new conveyor, with their peers.
  void watch_connections(std::vector<std::pair<Rank, os::SocketGauge>> connections);
  bool has_unanswered_connection();
  /// Notes the time of the current generation's failure, if it has failed.
  void look_for_failure();
  /// The process is about to leave. It `has_finished` if it has no epoch under way, and has been
  /// told of no failure.
  void close(bool has_finished);
  /// Call once the job has been told of the leaving, so that a slow disk holds nobody else up.
  void write_figures();

  /// For the control thread. Nothing if the bytes are not an enquiry.
  std::optional<wire::Bytes> answer(std::span<const std::byte> bytes, Time now);
  /// For the control thread: the pace since the last call, if the job has not failed or regrouped.
  std::optional<Pace> take_pace(Time now);
  /// For the control thread. See StopMeter.
  void set_time_stopped(Duration time) { stopped_ = time; }
  /// For the control thread: the peers that a link reaches through a third host.
  void set_detours(std::vector<Rank> peers) { detours_ = std::move(peers); }

 private:
  // These three need the lock.
  insight::Reading read(Time now);
  insight::Reply reply_to(const insight::Question& question, Time now);
  /// A program may end with exit(). That is no failure until a process needs the job again.
  void record_failure(Time now, bool overlooks_exits = false);

  void note_newcomers(const SharedRoster& roster);
  void write_record();

  const Attendance& attendance_;
  std::optional<insight::StatsWriter> writer_;
  insight::Logbook logbook_;
  os::Descriptor card_;
  insight::Record record_;
  std::vector<insight::Admission> newcomers_;
  bool has_failed_to_write_ = false;

  /// The application's thread alone changes the generation, and reads it without the lock.
  std::mutex mutex_;
  std::shared_ptr<const Generation> current_;
  std::optional<insight::Reading> last_for_pace_;
  Duration stopped_{};
  std::vector<Rank> detours_;
  os::DeniedTime denied_;
  os::StolenTime stolen_;
  std::vector<std::pair<Rank, os::SocketGauge>> connections_;
};

}  // namespace relay
