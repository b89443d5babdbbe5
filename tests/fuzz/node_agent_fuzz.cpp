// A node's agent hears anything from the meeting point and from two processes, which may also hand
// it any bytes as a shared roster. It never holds a roster that can't be used.
#include <array>

#include "peers.hpp"
#include "rendezvous/node_agent.hpp"

namespace relay::fuzz {
namespace {

using namespace rendezvous;

enum Action {
  from_meeting,
  from_first,
  from_second,
  share_memory,
  end_process,
  wait,
  action_count
};

constexpr int process_count = 2;

class Surroundings {
 public:
  Surroundings() { run(); }

  void take(Step& step) {
    const int action = step.choose(action_count);
    if (action == from_meeting && meeting_) meeting_->send(step.bytes);
    if (action == from_first || action == from_second) speak(action - from_first, step.bytes);
    if (action == share_memory && !step.bytes.empty())
      shared_.push_back(memory_holding(step.bytes));
    if (action == end_process && ticket_) agent_.note_exit(step.choose(process_count), "exited");
    if (action == wait) now_ += 4s;
    run();
  }

 private:
  void speak(int process, const wire::Bytes& message) {
    if (!ticket_) return;
    std::unique_ptr<Channel>& channel = processes_[process];
    if (!channel || channel->is_closed()) {
      channel =
          Channel::dial(poller_, os::Address::local(ticket_->agent),
                        Secret{secret_text}.narrowed(ticket_->run_id), agent_at(ticket_->agent));
    }
    channel->send(message,
                  shared_.empty() ? std::vector<int>{} : std::vector{shared_.back().number()});
  }

  void run() {
    for (int round = 0; round < rounds_to_rest; ++round) {
      poller_.wait(0s);
      agent_.step(now_);
      for (Caller& caller : reception_.step(now_)) meeting_ = std::move(caller.channel);
      for (Channel* const channel : {meeting_.get(), processes_[0].get(), processes_[1].get()}) {
        while (channel != nullptr && channel->receive()) continue;
      }
    }
    if (agent_.placement() && !ticket_) {
      for (int index = 0; index < process_count; ++index) {
        ticket_ = agent_.expect(agent_.placement()->first_rank + index, 0, false);
      }
    }
    require(!agent_.roster() || !agent_.failure(), "a start succeeds or fails, but not both");
    if (agent_.roster()) require_usable(*agent_.roster());
  }

  os::Poller poller_;
  Time now_{1h};
  Reception reception_{
      poller_, listen_locally(), Secret{secret_text}, {Callee{Purpose::rendezvous}}};
  NodeAgent agent_{poller_,
                   {.venue = Venue::of_listener(reception_.address()),
                    .secret = secret_text,
                    .node = {.node_count = 2, .process_count = process_count, .host = "host"},
                    .startup_timeout = [](int) { return 5s; }},
                   now_};
  std::optional<Ticket> ticket_;
  std::vector<os::Descriptor> shared_;
  std::unique_ptr<Channel> meeting_;
  std::array<std::unique_ptr<Channel>, process_count> processes_;
};

}  // namespace

std::vector<Script> seeds() {
  const Step placed = step_of(from_meeting, FromMeeting{Placement{7, 4, 0, 4, 2, 2, 0, "::1"}});
  const Step first = step_of(from_first, ToAgent{Enrolment{0, 1, "192.0.2.1", 9}});
  const Step second = step_of(from_second, ToAgent{Enrolment{1, 2, "192.0.2.1", 9}});
  const Charter charter{{7, "::1", {{2}, {2}}}, PackedRoster{sample_roster(4, 2)}};
  Roster next = sample_roster(3, 2);
  next.generation = 1;
  return {{placed,
           first,
           second,
           step_of(from_meeting, FromMeeting{charter}),
           step_of(from_meeting, FromMeeting{CharterWanted{}}),
           step_of(from_first, ToAgent{Failed{0}}),
           step_of(from_first, ToAgent{Intent{true}}),
           step_of(from_meeting, FromMeeting{StartFailure{"taken"}}),
           {wait},
           step_of(from_meeting, FromMeeting{Farewell{}}),
           step_of(share_memory, next),
           step_of(from_first, ToAgent{Regrouped{1, wire::encode(next).size()}}),
           {end_process}},
          {placed, first, step_of(from_meeting, FromMeeting{StartFailure{"no", {1, 2}}})},
          {placed, first, {end_process}, {wait}, {wait}, {wait}}};
}

void play(Script script) {
  Surroundings surroundings;
  for (Step& step : script) surroundings.take(step);
}

}  // namespace relay::fuzz
