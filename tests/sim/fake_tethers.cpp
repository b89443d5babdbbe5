#include "fake_tethers.hpp"

#include <algorithm>

#include "os/sweep.hpp"

namespace relay::sim {

FakeTethers::FakeTethers(const Post& post, Backlogs& backlogs, Membership& membership,
                         Sockets inherited)
    : post_(post),
      backlogs_(backlogs),
      membership_(membership),
      sockets_(std::move(inherited)),
      calls_due_(post.stage.now() + timeout) {
  for (const auto& [rank, socket] : sockets_) {
    membership_.witness().note_tether(rank, socket ? Tether::open : Tether::closed);
  }
  for (Rank rank = 0; rank < post.cohort.roster.size(); ++rank) {
    if (!sockets_.contains(rank)) dial(rank);
  }
}

void FakeTethers::welcome(Rank rank, Socket socket) {
  sockets_[rank].emplace(std::move(socket));
  membership_.witness().note_tether(rank, Tether::open);
}

void FakeTethers::listen() {
  follow_calls();
  sweep(sockets_, [&](auto& entry) {
    auto& [rank, socket] = entry;
    if (!socket || !read(rank, socket)) return false;
    membership_.witness().note_tether(rank, Tether::none);
    dial(rank);
    return true;
  });
}

void FakeTethers::disown_the_lost() {
  if (!membership_.is_alarmed()) return;
  const Time now = post_.stage.now();
  std::erase_if(calls_, [&](const auto& entry) { return membership_.is_lost(entry.first); });
  sweep(sockets_, [&](auto& entry) {
    auto& [rank, socket] = entry;
    if (!socket || !membership_.is_lost(rank)) return false;
    socket->reset_on_close();
    const Time expiry = expiries_.emplace(rank, now + timeout).first->second;
    if (now < expiry) {
      post_.body.control.wake_by(expiry);
      return false;
    }
    membership_.witness().note_tether(rank, Tether::none);
    return true;
  });
}

void FakeTethers::say_farewell(const std::shared_ptr<const Farewell>& farewell) {
  for (auto& [rank, socket] : sockets_) {
    if (!socket || membership_.is_lost(rank) || expiries_.contains(rank)) continue;
    socket->send(Parting{&post_.cohort, farewell});
  }
}

FakeTethers::Sockets FakeTethers::release() {
  std::erase_if(sockets_, [&](const auto& entry) { return membership_.is_lost(entry.first); });
  return std::exchange(sockets_, {});
}

void FakeTethers::dial(Rank rank) {
  if (!dials_tether(post_.cohort.roster, post_.rank, rank)) return;
  calls_.try_emplace(rank, post_.stage, backlogs_, post_.cohort, post_.rank, rank,
                     /*is_tether=*/true);
  post_.body.control.wake();
}

void FakeTethers::follow_calls() {
  sweep(calls_, [&](auto& entry) {
    auto& [rank, line] = entry;
    if (membership_.is_surely_absent(rank)) return true;
    while (!line.socket() && line.receive()) continue;
    if (!line.socket()) return false;
    welcome(rank, line.release());
    return true;
  });
  const auto is_refused = [](const auto& entry) { return entry.second.is_refused(); };
  are_established_ = post_.stage.now() >= calls_due_ || std::ranges::all_of(calls_, is_refused);
  if (!are_established_) post_.body.control.wake_by(calls_due_);
}

bool FakeTethers::read(Rank rank, std::optional<Socket>& socket) {
  const std::optional<Message> message = socket->receive();
  if (!message) return false;
  const auto* const parting = std::get_if<Parting>(&*message);
  if (parting == nullptr && !std::get<Closed>(*message).is_orderly) return true;
  if (parting != nullptr && parting->cohort == &post_.cohort) {
    post_.stage.trace("process {} hears the farewell of rank {}", post_.body.id, rank);
    membership_.hear(rank, *parting->farewell, post_.stage.now());
  }
  membership_.witness().note_tether(rank, Tether::closed);
  socket.reset();
  return false;
}

}  // namespace relay::sim
