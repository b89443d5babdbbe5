// A real ControlPlane hears anything from its agent, from callers that hold the secret, and from a
// neighbour that it has called. A step must never throw: on the control thread, that would end the
// process.
#include <array>

#include "control_samples.hpp"
#include "job/control_plane.hpp"
#include "peers.hpp"

namespace relay::fuzz {
namespace {

enum Action {
  say,
  call_and_say,
  answer,
  wait,
  regroup,
  order_link,
  agent_says,
  agent_goes,
  action_count
};

constexpr int caller_count = 3;

/// The control plane dials whatever a roster names. This runs before libFuzzer starts its threads.
[[maybe_unused]] const bool has_left_the_network = (leave_the_network(), true);

class Surroundings {
 public:
  void take(Step& step) {
    const int action = step.choose(action_count);
    std::unique_ptr<Channel>& caller = callers_[step.choose(caller_count)];
    const std::vector descriptors =
        step.choose(2) == 1 ? doorbell_.descriptors() : std::vector<int>{};
    if (action == call_and_say) {
      const Purpose purpose = step.choose(2) == 1 ? Purpose::status : Purpose::link;
      caller = Channel::dial(poller(), local_address_of(1), secret_, {purpose, 1});
    }
    if (action <= call_and_say && caller) caller->send(step.bytes, descriptors);
    if (action == answer && called_) called_->send(step.bytes, descriptors);
    if (action == agent_says && agent_) agent_->send(step.bytes, descriptors);
    if (action == agent_goes) agent_.reset();
    if (action == wait) now_ += 700ms;
    const auto& generation = plane_.generation();
    if (action == regroup && generation) plane_.ask_to_regroup({});
    if (action == order_link && generation &&
        generation->roster.to_roster().members == roster_.members) {
      const auto pool = std::make_shared<os::Descriptor>(memory_holding(wire::Bytes(4096)));
      generation->ledger.await(generation->ledger.add_conveyor(), 1);
      plane_.link_broker().order(0, 0, {{.id = {0, 1}, .pool = pool}}, now_);
    }
    run();
  }

  void leave() {
    plane_.leave(now_);
    plane_.step(now_ + 1h);
    require(plane_.has_left(now_ + 1h), "nobody can keep a process from leaving");
  }

 private:
  ControlPlane::Parts parts() {
    std::vector<os::Socket> listeners;
    listeners.push_back(os::Socket::listen(local_address_of(1)).value());
    const Callee callee{Purpose::enrolment};
    Reception reception{poller(), listen_locally(), secret_, {callee}};
    auto channel = Channel::dial(poller(), reception.address(), secret_, callee);
    channel->send(wire::encode(0));
    while (!agent_) {
      poller().wait(0s);
      channel->receive();
      for (Caller& caller : reception.step(now_)) agent_ = std::move(caller.channel);
    }
    channel->leave_poller();
    return {roster_.members.front(),
            std::move(listeners),
            {std::move(channel), /*is_side_process=*/true},
            memory_,
            doorbell_,
            observer_};
  }

  static void check_answers_on(Channel* channel) {
    while (const auto answer = channel != nullptr ? channel->receive() : std::nullopt) {
      const bool is_reply = channel->callee().purpose == Purpose::status;
      require(is_reply || wire::decode<Message>(*answer), "it says only what can be understood");
    }
  }

  os::Poller& poller() { return switchboard_.poller; }

  void run() {
    for (int round = 0; round < rounds_to_rest; ++round, now_ += 1ms) {
      poller().wait(0s);
      plane_.step(now_);
      for (Caller& call : neighbour_.step(now_)) called_ = std::move(call.channel);
      while (const auto said = agent_ ? agent_->receive() : std::nullopt) {
        require(wire::decode<bootstrap::ToAgent>(*said).has_value(), "so it does to its agent");
      }
      check_answers_on(called_.get());
      for (const auto& caller : callers_) check_answers_on(caller.get());
    }
    if (!plane_.generation()) return;
    const Generation& generation = *plane_.generation();
    require_usable(generation.roster.to_roster());
    require(generation.own_entry().incarnation == 1, "a process stays itself");
    if (const auto verdict = generation.ledger.verdict()) explain(*verdict, generation.roster);
  }

  const Secret secret_{secret_text};
  const Roster roster_ = sample_roster(job_size, node_width);
  Time now_ = Clock::now();
  Switchboard switchboard_{secret_, {.timeout = 2s}};
  Doorbell doorbell_;
  std::shared_ptr<SharedLedger> memory_ = std::make_shared<SharedLedger>();
  Observer observer_{memory_->header().attendance};
  std::unique_ptr<Channel> agent_;
  ControlPlane plane_{switchboard_, parts(), [] {}};
  Reception neighbour_{poller(), os::Socket::listen(local_address_of(2)).value(), secret_,
                       callees_of_process(2)};
  std::unique_ptr<Channel> called_;
  std::array<std::unique_ptr<Channel>, caller_count> callers_;
};

Step news(const ToProcess& message) {
  return step_of(agent_says, bootstrap::FromAgent{message});
}

}  // namespace

std::vector<Script> seeds() {
  const Roster roster = sample_roster(job_size, node_width);
  const Step enter = news(PackedRoster{roster});
  const Step hello = step_of(call_and_say, Message{Hello{.from = 2, .to = 1, .roster_id = 1}});
  std::vector<Script> scripts{
      {hello, enter, hello, {order_link}, step_of(answer, Message{Accepted{}}), {agent_goes}},
      {enter, {order_link}, step_of(answer, Message{Later{}}), {wait}, {wait}}};
  for (const ToProcess& message :
       std::vector<ToProcess>{PackedRoster{roster.after(sample_succession())}, Leavers{{1}, {0}},
                              sample_ruling(), Refusal{"no"}, Warning{"slow"}}) {
    scripts.push_back({enter, {order_link}, news(message), {regroup}, news(message), {wait}});
  }
  return scripts;
}

void play(Script script) {
  Surroundings surroundings;
  for (Step& step : script) surroundings.take(step);
  surroundings.leave();
}

}  // namespace relay::fuzz
