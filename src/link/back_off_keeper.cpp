#include "link/back_off_keeper.hpp"

#include <utility>

#include "link/deafness_watch.hpp"

namespace relay {
namespace {

/// A limit is raised 15 s or more before the kernel would give up.
constexpr Duration look_interval = 6s;

}  // namespace

BackOffKeeper::Entry::Entry(BackOffKeeper& keeper, os::Socket& socket)
    : keeper_(keeper), socket_(socket) {
  const std::scoped_lock lock{keeper_.mutex_};
  keeper_.sockets_.emplace(&socket_, false);
}

BackOffKeeper::Entry::~Entry() {
  const std::scoped_lock lock{keeper_.mutex_};
  keeper_.sockets_.erase(&socket_);
}

Time BackOffKeeper::step(Duration patience, Time now) {
  if (now < next_look_) return next_look_;
  const std::scoped_lock lock{mutex_};
  for (auto& [socket, is_raised] : sockets_) {
    const Duration limit = DeafnessWatch::back_off_limit(socket->peer_signs(), patience);
    const bool must_raise = limit > DeafnessWatch::longest_back_off(patience);
    if (std::exchange(is_raised, must_raise) || must_raise)
      socket->limit_back_off(must_raise ? limit : DeafnessWatch::longest_back_off(patience));
  }
  return next_look_ = now + look_interval;
}

}  // namespace relay
