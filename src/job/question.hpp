// A call to another process for one question and its answer.
#pragma once

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <type_traits>

#include "job/generation.hpp"
#include "job/messages.hpp"
#include "job/switchboard.hpp"

namespace relay {

/// The call has no time limit, since each would stay in the queue of a paused process.
inline std::unique_ptr<Channel> put_question(Switchboard& switchboard, const Generation& generation,
                                             Rank rank, const Message& question) {
  constexpr std::chrono::seconds keepalive{30};
  const Member& member = generation.roster.members[rank];
  const os::Address address = address_of(member, generation.own_entry());
  auto channel = Channel::dial(switchboard.poller, address, switchboard.secret,
                               {Purpose::link, member.incarnation});
  channel->socket().reset_on_close();
  if (!address.is_local()) channel->socket().keep_alive(keepalive);
  tell(*channel, question);
  return channel;
}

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
      if (!channel_ && now >= next_call()) {
        dialled_ = now;
        if (rank_ == generation.self) {
          reply = own_answer();
        } else {
          channel_ = put_question(switchboard, generation, rank_, question);
        }
      }
      if (channel_) reply = channel_->receive_as<Message>();
      if (channel_ && (reply || channel_->is_closed())) channel_.reset();
    } catch (const os::Exhausted&) {
      channel_.reset();
    }
    if (!channel_) {
      switchboard.wake_by(next_call());
    } else if (channel_->needs_retry()) {
      switchboard.wake_by(now + 1s);
    }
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
  std::unique_ptr<Channel> channel_;
};

}  // namespace relay
