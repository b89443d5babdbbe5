// Callers that hold the secret say anything to a real ControlPlane, and so does a neighbour that it
// has called, as a member or as an applicant. A step must never throw: on the control thread, that
// would end the process.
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
  start_as_applicant,
  action_count
};

constexpr int caller_count = 3;

/// The control plane dials whatever a roster names. This runs before libFuzzer starts its threads.
[[maybe_unused]] const bool has_left_the_network = (leave_the_network(), true);

/// That of a call which may begin with these bytes.
Purpose purpose_of(const wire::Bytes& introduction) {
  const auto message = wire::decode<Message>(introduction);
  const Hello* const hello = message ? std::get_if<Hello>(&*message) : nullptr;
  return hello != nullptr ? hello->purpose : Purpose::control;
}

class Surroundings {
 public:
  explicit Surroundings(bool is_applicant) {
    if (is_applicant) {
      plane_.apply_to(Roster::first(1, {roster_.members[1]}));
    } else {
      plane_.enter(roster_, now_);
    }
    run();
  }

  void take(Step& step) {
    const int action = step.choose(action_count);
    std::unique_ptr<Channel>& caller = callers_[step.choose(caller_count)];
    const std::vector descriptors =
        step.choose(2) == 1 ? doorbell_.descriptors() : std::vector<int>{};
    if (action == call_and_say) {
      caller = Channel::dial(poller(), local_address_of(1), secret_, {purpose_of(step.bytes), 1});
    }
    if (action <= call_and_say && caller) caller->send(step.bytes, descriptors);
    if (action == answer && called_) called_->send(step.bytes, descriptors);
    if (action == wait) now_ += 700ms;
    const auto& generation = plane_.generation();
    if (action == regroup && generation) plane_.mesh().membership().ask_to_regroup({}, now_);
    if (action == order_link && generation && generation->roster.members == roster_.members) {
      const auto pool = std::make_shared<os::Descriptor>(memory_holding(wire::Bytes(4096)));
      plane_.link_broker().order(0, 0, {{.id = {0, 1}, .pool = pool}}, now_);
    }
    run();
  }

  void leave() {
    plane_.leave(now_);
    plane_.step(now_ + 1h);
    require(!switchboard_.is_hanging_up(), "nobody can keep a process from leaving");
  }

 private:
  static std::vector<os::Socket> own_listeners() {
    std::vector<os::Socket> listeners;
    listeners.push_back(os::Socket::listen(local_address_of(1)).value());
    return listeners;
  }

  static void check_answers_on(Channel* channel) {
    while (const auto answer = channel != nullptr ? channel->receive() : std::nullopt) {
      require(wire::decode<Message>(*answer).has_value(), "it says only what can be understood");
    }
  }

  os::Poller& poller() { return switchboard_.poller; }

  void run() {
    for (int round = 0; round < rounds_to_rest; ++round, now_ += 1ms) {
      poller().wait(0s);
      plane_.step(now_);
      for (Caller& call : neighbour_.step(now_)) called_ = std::move(call.channel);
      check_answers_on(called_.get());
      for (const auto& caller : callers_) check_answers_on(caller.get());
    }
    if (!plane_.generation()) return;
    const Generation& generation = *plane_.generation();
    require(generation.own_entry().incarnation == 1, "a process stays itself");
    if (const auto verdict = generation.ledger.verdict()) explain(*verdict, generation.roster);
  }

  const Secret secret_{secret_text};
  const Roster roster_ = sample_roster(job_size, node_width);
  Time now_ = Clock::now();
  Switchboard switchboard_{secret_, {.timeout = 2s}};
  Doorbell doorbell_;
  Attendance attendance_;
  ControlPlane plane_{
      switchboard_, roster_.members.front(), own_listeners(), doorbell_, attendance_, [] {}};
  Reception neighbour_{poller(), os::Socket::listen(local_address_of(2)).value(), secret_,
                       callees_of_process(2)};
  std::unique_ptr<Channel> called_;
  std::array<std::unique_ptr<Channel>, caller_count> callers_;
};

Step hello(Purpose purpose) {
  Hello hello{.purpose = purpose, .from = 2, .to = 1, .roster_id = 1};
  if (purpose == Purpose::link) hello.link = LinkRequest{};
  if (purpose == Purpose::apply) hello.applicant = sample_member(job_size, node_width);
  return step_of(call_and_say, Message{hello});
}

}  // namespace

std::vector<Script> seeds() {
  const Step accepted = step_of(answer, Message{Accepted{}});
  std::vector<Script> scripts{
      {hello(Purpose::link), {order_link}, accepted},
      {hello(Purpose::watch), {wait}, {wait}, {wait}, {wait}},
      {hello(Purpose::inquiry), {wait}},
      {hello(Purpose::apply), accepted, step_of(answer, Message{gossip_of_a_crash()}), {regroup}}};
  for (const Message& message : sample_messages()) {
    scripts.push_back({hello(Purpose::control), {regroup}, step_of(say, message), {wait}});
    scripts.push_back({accepted, step_of(answer, message), {wait}});
    scripts.push_back({{start_as_applicant}, accepted, step_of(answer, message), {wait}});
  }
  return scripts;
}

void play(Script script) {
  Surroundings surroundings{script.front().action == start_as_applicant};
  for (Step& step : script) surroundings.take(step);
  surroundings.leave();
}

}  // namespace relay::fuzz
