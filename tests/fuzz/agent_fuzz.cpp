// An agent, in a launcher or as a side process, hears anything from the rendezvous and from two
// processes, which may also hand it any bytes as a ledger. It never holds a roster that can't be
// used, and no step throws.
#include "agent/agent.hpp"

#include <unistd.h>

#include <array>

#include "bootstrap/invitation.hpp"
#include "control_samples.hpp"
#include "peers.hpp"

namespace relay::fuzz {
namespace {

using namespace bootstrap;

enum Action {
  from_server,
  from_process,
  share_memory,
  /// The server describes a job with the processes that have enrolled. No input could guess the id
  /// of their agent.
  form_job,
  end_process,
  wait,
  leave,
  start_as_side_process,
  action_count
};

/// The agent dials whatever a directory names. This runs before libFuzzer starts its threads.
[[maybe_unused]] const bool has_left_the_network = (leave_the_network(), true);

class Surroundings {
 public:
  explicit Surroundings(bool is_side_process) : is_side_process_(is_side_process) { run(); }

  void take(Step& step) {
    const int action = step.choose(action_count);
    const int process = step.choose(node_width);
    if (action == from_server && server_) server_->send(step.bytes);
    if (action == from_process) speak(process, step.bytes);
    if (action == share_memory) {
      if (process == 0 || step.bytes.empty()) step.bytes.resize(ledger_bytes_);
      ledgers_.push_back(memory_holding(step.bytes));
    }
    if (action == form_job && server_) server_->send(wire::encode(FromServer{descriptor()}));
    if (action == end_process) processes_[process].reset();
    if (action == end_process && ticket_) agent_.note_exit(process, "exited");
    if (action == wait) now_ += process == 0 ? 400ms : 4s;
    if (action == leave) agent_.leave(process == 0, now_);
    run();
  }

 private:
  Agent::Config config() {
    ::setenv("RELAY_LISTEN_ADDRESS", "0.0.0.0", /*overwrite*/ 1);
    Agent::Config config{{.address = RendezvousAddress::of_listener(reception_.address()),
                          .secret = secret_text,
                          .node = {.node_count = 3, .process_count = node_width, .host = "host"},
                          .startup_timeout = [](int) { return 5s; },
                          .is_invited = is_side_process_}};
    if (is_side_process_) config.local_listener = os::Socket::listen(os::Address::local(name_));
    return config;
  }

  JobDescriptor descriptor() const {
    Roster roster = sample_roster(job_size, node_width);
    std::ranges::copy(enrolled_, roster.members.begin());
    return {{7, "::1", {{2}, {2}, {2}}}, PackedRoster{roster}};
  }

  void speak(int process, const wire::Bytes& message) {
    std::unique_ptr<Channel>& channel = processes_[process];
    if (!channel || channel->is_closed()) {
      const std::string& name = ticket_ ? ticket_->agent : name_;
      const Secret secret{secret_text};
      channel = Channel::dial(poller_, os::Address::local(name),
                              ticket_ ? secret.narrowed(ticket_->run_id) : secret, agent_at(name));
    }
    const bool has_ledger = ledgers_sent_ < ledgers_.size();
    channel->send(
        message, has_ledger ? std::vector{ledgers_[ledgers_sent_++].number()} : std::vector<int>{});
  }

  void hear_agent() {
    for (Caller& caller : reception_.step(now_)) server_ = std::move(caller.channel);
    while (const auto bytes = server_ ? server_->receive() : std::nullopt) {
      const ToServer message = wire::decode<ToServer>(*bytes).value();
      if (const auto* const enrolments = std::get_if<Enrolments>(&message)) {
        std::ranges::copy(enrolments->members, std::back_inserter(enrolled_));
        enrolled_.resize(std::min<std::size_t>(enrolled_.size(), job_size));
      }
    }
    for (const auto& process : processes_) {
      while (const auto bytes = process ? process->receive() : std::nullopt) {
        require(wire::decode<FromAgent>(*bytes).has_value(), "it can be understood");
      }
    }
  }

  void run() {
    for (int round = 0; round < rounds_to_rest; ++round, now_ += 1ms) {
      poller_.wait(0s);
      agent_.step(now_);
      hear_agent();
    }
    if (!is_side_process_ && agent_.placement() && !ticket_) {
      for (int index = 0; index < node_width; ++index) {
        ticket_ = agent_.expect(agent_.placement()->first_rank + index, 0, false);
      }
    }
    require(!agent_.roster() || !agent_.failure(), "a start succeeds or fails, but not both");
    if (agent_.roster()) require_usable(*agent_.roster());
  }

  const bool is_side_process_;
  const std::string name_ = agents_socket_for(secret_text);
  const std::size_t ledger_bytes_ = [] {
    const SharedLedger ledger;
    return static_cast<std::size_t>(::lseek(ledger.descriptor(), 0, SEEK_END));
  }();
  os::Poller poller_;
  Time now_{1h};
  Reception reception_{
      poller_, listen_locally(), Secret{secret_text}, {Callee{Purpose::rendezvous}}};
  Agent agent_{poller_, config(), now_};
  /// Only in a launcher.
  std::optional<Ticket> ticket_;
  std::vector<Member> enrolled_;
  std::vector<os::Descriptor> ledgers_;
  std::size_t ledgers_sent_ = 0;
  std::unique_ptr<Channel> server_;
  std::array<std::unique_ptr<Channel>, node_width> processes_;
};

Step said_by(int process, const ToAgent& message) {
  return step_of(from_process + process * action_count, message);
}

Step told(const FromServer& message) {
  return step_of(from_server, message);
}

}  // namespace

std::vector<Script> seeds() {
  const Script enrolling{told(Placement{7, job_size, 3, 0, job_size, 2, 2, 0, "::1"}),
                         told(Directory{sample_roster(job_size, node_width).agents}),
                         {share_memory},
                         said_by(0, Enrolment{0, 1, "192.0.2.1", 9, 2000}),
                         {share_memory},
                         said_by(1, Enrolment{1, 2, "192.0.2.1", 9, 2000, 3000})};
  const Script arriving{
      {start_as_side_process}, said_by(0, Arrival{0, job_size}), said_by(1, Arrival{1, job_size})};
  const Step long_wait{wait + action_count};
  std::vector<Script> endings{
      {told(StartFailure{"no", {1, 2}})},
      {{end_process}, long_wait, long_wait, long_wait},
      {told(JobDescriptor{{7, "", {{6}}}, PackedRoster{sample_roster(job_size, node_width)}})},
      {{form_job}, told(DescriptorWanted{}), told(EndedWell{}), {end_process}, {leave}}};
  for (const FromProcess& message : samples_from_a_process()) {
    endings.push_back({{form_job},
                       said_by(0, message),
                       said_by(1, message),
                       long_wait,
                       {wait},
                       {wait},
                       {wait},
                       {wait},
                       {wait},
                       {wait}});
  }
  std::vector<Script> scripts;
  for (const Script& ending : endings) {
    for (Script script : {Script{}, arriving}) {
      script.insert(script.end(), enrolling.begin(), enrolling.end());
      script.insert(script.end(), ending.begin(), ending.end());
      scripts.push_back(script);
    }
  }
  return scripts;
}

void play(Script script) {
  Surroundings surroundings{script.front().action == start_as_side_process};
  for (Step& step : script) surroundings.take(step);
}

}  // namespace relay::fuzz
