// A call to another process for one question and its answer.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <type_traits>

#include "job/link_call.hpp"

namespace relay {

/// The call has no time limit, since each would stay in the queue of a paused process.
class Question {
 public:
  Question(Switchboard& switchboard, const Generation& generation, Rank rank, Message message,
           Time now);

  /// Call at every step until it is over. Returns the answer, if it ends with one.
  std::optional<Message> step(Time now);
  /// The peer has answered or hung up, or is not there.
  bool is_over() const { return is_over_; }

 private:
  Dialer dialer_;
  bool is_over_ = false;
};

/// A question that is put to one process again and again, more and more seldom.
class Inquiry {
 public:
  Inquiry(Rank rank, Duration shortest_interval, Duration longest_interval, Time now)
      : rank_(rank), shortest_(shortest_interval), longest_(longest_interval), began_(now) {}

  Time dialled() const { return dialled_; }

  /// Returns an answer if one has come. That of this very process is own_answer().
  template <typename OwnAnswer, typename Report = std::invoke_result_t<OwnAnswer>>
  std::optional<Report> pursue(Switchboard& switchboard, const Generation& generation,
                               const Message& question, OwnAnswer own_answer, Time now) {
    std::optional<Message> reply;
    try {
      if (!call_ && now >= next_call()) {
        dialled_ = now;
        if (rank_ == generation.self) {
          reply = own_answer();
        } else {
          call_ = std::make_unique<Question>(switchboard, generation, rank_, question, now);
        }
      }
      if (call_) reply = call_->step(now);
      if (call_ && call_->is_over()) call_.reset();
    } catch (const os::Exhausted&) {
      call_.reset();
    }
    if (!call_) switchboard.wake_by(next_call());
    const Report* const report = reply ? std::get_if<Report>(&*reply) : nullptr;
    return report != nullptr ? std::optional{*report} : std::nullopt;
  }

 private:
  Time next_call() const {
    return dialled_ + std::clamp(shortest_ + (dialled_ - began_) / 4, shortest_, longest_);
  }

  Rank rank_;
  Duration shortest_;
  Duration longest_;
  Time began_;
  Time dialled_{};
  std::unique_ptr<Question> call_;
};

}  // namespace relay
