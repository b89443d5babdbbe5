// Finds out whether the processes wait for each other. If all wait and some are at their allowance
// for updates that they set aside, those get relief. If a deadlock is certain, the job fails as
// misuse. If it is only likely, the log says who waits for whom.
//
// When rank 0 has stood still for long, it asks all the others what they wait for. One that is
// computing, paused or out of reach gives no such answer, and the roll call comes to nothing. The
// next starts with that one, so a long wait for one process costs one call a second.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "job/link_broker.hpp"
#include "job/question.hpp"

namespace relay {

class DeadlockWatch {
 public:
  /// A process that has not called Relay for longer has left its wait.
  static constexpr Duration longest_absence = 100ms;

  DeadlockWatch(Switchboard& switchboard, Generation& generation, const LinkBroker& link_broker,
                const Attendance& attendance);

  WaitReport answer(const AskWait& ask, Time now);
  void step(Time now);

 private:
  struct Call {
    Rank rank = 0;
    Time dialled;
    std::unique_ptr<Question> question;
  };

  /// For this process. Empty unless it stands still.
  WaitReport report(Time now) const;
  /// Returns whether a roll call has begun.
  bool start(Time now);
  void hear_answers(Time now);
  void make_calls(Time now);
  void call(Rank rank, const AskWait& ask, Time now);
  void conclude(Time now);
  /// Returns whether that process stands still.
  bool record(Rank rank, WaitReport report, Time asked, Time heard);

  Switchboard& switchboard_;
  Generation& generation_;
  const LinkBroker& link_broker_;
  const Attendance& attendance_;

  Time next_start_{};
  Time next_warning_{};
  /// This roll call also hears those who only poll.
  bool is_for_log_ = false;
  Rank first_ = 0;
  /// In the order of asking until all have answered, and then by rank. Empty between roll calls.
  std::vector<Wait> waits_;
  int asked_ = 0;
  /// It has come to nothing or been concluded, and only waits for its calls to end.
  bool is_over_ = false;
  std::vector<Rank> to_relieve_;
  bool may_double_ = false;
  /// One relief is seldom enough, so until then roll calls are made at the first sign.
  Time eager_until_{};
  std::list<Call> calls_;
  // All that have been heard stood still from one to the other.
  Time since_{};
  Time until_{};
};

}  // namespace relay
