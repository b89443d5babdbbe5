// The rule that keeps two sides from both carrying on: a process that helps to form a generation
// without another must never be among that other's witnessed exits, which lower its quorum.
//
// An exit is witnessed by the orderly close of a watch, a tether, or the connection by which an
// applicant was accepted. So before a process says that it is ready to regroup, it has disowned
// each of those that it has with a rank that it has named lost. Any that it accepts from such a
// rank later is disowned first. A Line needs no telling, since dropping one resets it.
//
// Of two sides that both regroup, each then counts all of both, and only one can be the larger or
// hold the lowest rank.
#pragma once

#include "link/channel.hpp"

namespace relay {

/// Whether the other end has exited or left, without having disowned this one.
inline bool shows_an_exit(const Channel& channel) {
  return channel.state() == Channel::State::finished;
}

/// From now on the other end can't see it show an exit, even if this process is killed.
inline void disown(Channel& channel) {
  channel.socket().reset_on_close();
}

}  // namespace relay
