// A call to another process for one question and its answer.
#pragma once

#include <chrono>
#include <memory>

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

}  // namespace relay
