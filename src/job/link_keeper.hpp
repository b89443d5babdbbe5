// Keeps one link to another node supplied with connections, after its first. It calls when the link
// asks, when the third of its detour is paused, when another link to that host has needed a detour,
// to get off a detour, and when the peer asks for a call.
//
// Either end may call. A link's connections are numbered, and an end adopts only a higher one than
// it has, or than it is itself offering. So two calls that cross settle on the same connection.
#pragma once

#include <compare>
#include <memory>
#include <optional>

#include "job/link_call.hpp"
#include "job/question.hpp"
#include "job/redial_box.hpp"
#include "link/doorbell.hpp"
#include "link/link.hpp"
#include "os/socket_abort.hpp"
#include "os/usage.hpp"

namespace relay {

class LinkKeeper {
 public:
  /// What all of a generation's have in common.
  struct Context {
    Switchboard& switchboard;
    Generation& generation;
    const Doorbell& doorbell;
    std::vector<FromProcess> for_agent{};
    /// Of the connections that have been adopted.
    std::vector<std::pair<Rank, os::SocketGauge>> gauges{};
    /// In the endgame's tree.
    std::optional<Rank> parent{};
  };

  /// How a connection leads to the peer. Only the end that made a detour knows its third.
  struct Route {
    bool is_detour = false;
    const AgentAddress* third = nullptr;
  };

  /// `hello` is the one that this end would send for the first connection, which is `socket`.
  LinkKeeper(Context& context, Rank peer, const Hello& hello, Route route, const os::Socket& socket,
             Time now);
  LinkKeeper(const LinkKeeper&) = delete;
  LinkKeeper& operator=(const LinkKeeper&) = delete;

  /// Once.
  std::unique_ptr<Redialer> make_redialer() { return RedialBox::redialer_of(box_); }
  bool is_abandoned() const { return box_->is_abandoned(); }
  bool is_on_detour() const { return route_.is_detour; }
  /// The connection that the link is done with, if that is worth keeping.
  std::optional<os::Socket> take_given_back();
  const Hello& hello() const { return hello_; }
  bool leads_to_parent() const;
  bool has_had_trouble() const { return has_had_trouble_; }
  /// The last time at which nothing that is known here held the link up.
  Time was_free_at(Time now) const;

  void step(Time now);
  void hear(const QueueState& state, Time now);
  /// The peer has called for a later connection.
  void welcome(const Hello& hello, std::unique_ptr<Channel> channel, Time now);

 private:
  struct Number {
    std::uint64_t count = 0;
    Rank dialler = 0;

    auto operator<=>(const Number&) const = default;
  };

  AgentId host() const { return context_.generation.roster.members.agent_of(peer_); }
  bool is_crowded(Time now) const;
  void end_old_detour(Time now);
  bool wants_call(Time now);
  bool is_needed() const;
  void begin_call(Time now);
  void continue_call(Time now);
  void ask_for_a_call(Time now);
  Duration time_to_follow() const;
  /// Whether a link to the same host has found the path dead since this connection stood.
  bool is_left_behind(Time now) const;
  void continue_changing_route(Time now);
  Dialer::Request request(Dialer::Routes routes);
  Message message_for(const Attempt& attempt);
  void take_answer(Dialer::Answer answer, Time now);
  void adopt(Number number, std::unique_ptr<Channel> channel, Route route, bool is_peer_away,
             Time now);
  void judge_life(Time now);

  Context& context_;
  Rank peer_;
  Hello hello_;
  std::shared_ptr<RedialBox> box_;

  // Of the current connection.
  Number number_;
  Route route_;
  Time stood_at_;
  bool is_life_judged_ = false;
  bool is_peer_away_ = false;
  /// If it is a detour.
  std::optional<os::SocketAbort> detour_;
  /// One that the link still has, since its program has yet to take up the next connection.
  std::optional<os::SocketAbort> old_detour_;

  /// The highest that either end has used, and this end's last.
  std::uint64_t highest_count_ = 0;
  Number offered_;
  /// How many direct connections in a row have failed soon after they stood.
  int short_lives_ = 0;
  Time call_at_ = never;
  /// It has at most one of the two.
  std::optional<LinkCall> call_;
  /// To or from a detour, or for the peer. The link may still work, so this reports nobody.
  std::optional<Dialer> change_;
  /// When that last sent its message.
  Time spoke_at_ = never;
  /// Beside `call_`, since the fault may lie only with the peer's port.
  std::optional<Question> plea_;
  Time next_plea_{};
  /// The peer has made one.
  Time calls_back_until_{};
  bool has_had_trouble_ = false;
  bool has_peer_let_go_ = false;
  Time may_give_up_at_{};
  bool is_given_up_ = false;
};

}  // namespace relay
