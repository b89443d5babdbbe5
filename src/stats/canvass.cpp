#include "stats/canvass.hpp"

#include <unistd.h>

#include <algorithm>
#include <list>

#include "channel/channel.hpp"
#include "channel/detour.hpp"
#include "os/sweep.hpp"

namespace relay::insight {
namespace {

/// Replies are read between one batch of new calls and the next.
constexpr std::size_t calls_per_batch = 32;
/// A process that is swamped with callers drops some, and they should call again.
constexpr Duration redial_interval = 100ms;
constexpr std::chrono::seconds probe_interval = 1s;
/// For the direct call, and then for each third, before the next is tried beside it.
constexpr Duration head_start = 300ms;
constexpr std::size_t most_detours = 3;

std::size_t most_calls_at_once() {
  return static_cast<std::size_t>(std::clamp(::sysconf(_SC_OPEN_MAX) / 4, 1L, 4096L));
}

class Canvass {
 public:
  Canvass(const Secret& secret, std::span<const Addressee> addressees, const Question& question,
          const ReplyHandler& on_reply, std::span<const Addressee> thirds)
      : secret_(secret),
        addressees_(addressees),
        thirds_(thirds),
        question_(wire::encode(question)),
        on_reply_(on_reply),
        responses_(addressees.size(), Response::unreachable) {}

  std::vector<Response> run(Duration patience) && {
    const std::size_t most_calls = most_calls_at_once();
    std::size_t next = 0;
    const auto may_call = [&] { return next < addressees_.size() && calls_.size() < most_calls; };
    while (is_wanted_ && (may_call() || !calls_.empty())) {
      for (std::size_t count = 0; count < calls_per_batch && may_call(); ++count) {
        dial(calls_.emplace_back(Call{.index = next++, .limit = Clock::now() + patience}));
      }
      const Time now = Clock::now();
      poller_.wait(may_call() ? 0s : redial_interval);
      sweep(calls_, [&](Call& call) { return !is_wanted_ || is_over(call, now); });
    }
    return std::move(responses_);
  }

 private:
  struct Call {
    std::size_t index = 0;
    Time limit;
    Time dialled{};
    std::unique_ptr<Channel> channel;
    /// Until some kernel has taken the call.
    std::list<DetourCall> detours{};
    std::size_t thirds_tried = 0;
    Time next_third = never;
  };

  void dial(Call& call) {
    const Addressee& addressee = addressees_[call.index];
    ask(call, Channel::dial(poller_, addressee.address, secret_,
                            {addressee.purpose, addressee.incarnation}));
    call.next_third = std::min(call.next_third, call.dialled + head_start);
  }

  void try_thirds(Call& call, Time now) {
    const Addressee& addressee = addressees_[call.index];
    if (now >= call.next_third && !thirds_.empty()) {
      const Addressee& third = thirds_[call.thirds_tried++ % thirds_.size()];
      if (call.detours.size() == most_detours) call.detours.pop_front();
      call.detours.emplace_back(poller_, secret_, third.address, third.incarnation,
                                DetourRequest{addressee.incarnation});
      call.next_third = now + head_start;
    }
    for (DetourCall& detour : call.detours) {
      if (detour.step() != DetourCall::State::bridged) continue;
      ask(call, Channel::dial(poller_, std::move(detour).take(), addressee.address, secret_,
                              {addressee.purpose, addressee.incarnation}));
      return call.detours.clear();
    }
  }

  void ask(Call& call, std::unique_ptr<Channel> channel) {
    call.dialled = Clock::now();
    call.channel = std::move(channel);
    // Thousands of orderly closes would each hold a port for a minute.
    call.channel->socket().reset_on_close();
    // The callee speaks first, and one that dies as it is called may send no reset.
    call.channel->socket().keep_alive(probe_interval);
    call.channel->send(question_);
  }

  bool is_over(Call& call, Time now) {
    using State = Channel::State;
    Response& response = responses_[call.index];
    if (auto reply = call.channel->receive_as<Reply>()) {
      response = Response::replied;
      is_wanted_ = on_reply_(call.index, std::move(*reply));
      return true;
    }
    const State state = call.channel->state();
    if (state == State::refused || state == State::denied) {
      response = Response::gone;
      return true;
    }
    if (state == State::greeting || state == State::open) {
      response = Response::silent;
      call.detours.clear();
    } else {
      try_thirds(call, now);
    }
    if (now >= call.limit) return true;
    if (call.channel->is_closed() && now >= call.dialled + redial_interval) dial(call);
    return false;
  }

  const Secret& secret_;
  std::span<const Addressee> addressees_;
  std::span<const Addressee> thirds_;
  wire::Bytes question_;
  const ReplyHandler& on_reply_;
  os::Poller poller_;
  std::list<Call> calls_;
  std::vector<Response> responses_;
  bool is_wanted_ = true;
};

}  // namespace

std::vector<Response> canvass(const Secret& secret, std::span<const Addressee> addressees,
                              const Question& question, Duration patience,
                              const ReplyHandler& on_reply, std::span<const Addressee> thirds) {
  return Canvass{secret, addressees, question, on_reply, thirds}.run(patience);
}

}  // namespace relay::insight
