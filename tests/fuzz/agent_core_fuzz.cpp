// An agent's core hears anything from other agents and from its own processes, through any number
// of generations, while connections close and fall silent. All that it says can be understood, its
// generations only rise, and a process gets one ruling for each roster, which includes it.
#include <array>
#include <deque>

#include "bootstrap/shared_ledger.hpp"
#include "control_samples.hpp"
#include "membership/agent_core.hpp"

namespace relay::fuzz {
namespace {

enum Action {
  peer_says,  ///< A body, which is given the current generation.
  peer_says_whole,
  process_says,
  wait,
  go_along,  ///< From now on, the peer repeats the agent's reports and votes for its proposals.
  peer_fails,
  process_acts,
  leave,
  action_count
};

constexpr AgentId first_peer = 2;
/// Two members and two outsiders; two members and a spare.
constexpr int peer_count = 4;
constexpr int process_count = node_width + 1;

/// The far end of connections in one direction.
struct Line {
  Connection::State state = Connection::State::open;
  std::deque<wire::Bytes> messages;
};

struct Peer {
  std::shared_ptr<Line> incoming;
  std::shared_ptr<Line> outgoing;
  bool is_silent = false;
  bool goes_along = false;
};

class FakeConnection final : public Connection {
 public:
  FakeConnection(const Peer& peer, std::shared_ptr<Line> line)
      : peer_(peer), line_(std::move(line)) {}

  State state() const override { return line_->state; }
  std::optional<wire::Bytes> receive() override {
    if (line_ != peer_.incoming || line_->messages.empty()) return std::nullopt;
    const wire::Bytes message = line_->messages.front();
    line_->messages.pop_front();
    return message;
  }
  void send(std::span<const std::byte> message) override {
    ++unacknowledged_;
    if (line_ != peer_.incoming) line_->messages.emplace_back(message.begin(), message.end());
  }
  bool is_flushed() const override { return true; }
  std::size_t count_unacknowledged() override {
    if (!peer_.is_silent) unacknowledged_ = 0;
    return unacknowledged_;
  }
  void keep_alive(std::chrono::seconds) override {}
  std::optional<Time> last_answer(Time now) const override {
    return peer_.is_silent ? std::nullopt : std::optional{now};
  }
  Time last_data(Time now) const override { return now; }

 private:
  const Peer& peer_;
  std::shared_ptr<Line> line_;
  std::size_t unacknowledged_ = 0;
};

class Surroundings final : public Network {
 public:
  explicit Surroundings(bool has_pause_limit) {
    Timeouts timeouts{2s};
    if (has_pause_limit) timeouts.pause_limit = 3s;
    for (int process = 0; process < process_count; ++process) {
      const bool is_spare = process == node_width;
      Member member = sample_member(is_spare ? job_size + 1 : process, node_width);
      member.incarnation = incarnation_of(process);
      member.agent = 1;
      processes_[process].memory.header().attendance.last_call = now_;
      core_.enrol(member, is_spare, timeouts, processes_[process].memory);
    }
    core_.start(sample_roster(job_size, node_width), now_);
    run();
  }

  void take(Step& step) {
    const int action = step.choose(action_count);
    const int who = step.choose(peer_count);
    const int process = who % process_count;
    if (action == peer_says_whole) say(who, step.bytes);
    if (action == peer_says) {
      if (const auto body = wire::decode<PeerMessage::Body>(step.bytes)) say(who, *body);
    }
    if (action == process_says) {
      const auto message = wire::decode<FromProcess>(step.bytes);
      if (message) core_.hear(incarnation_of(process), *message, now_);
    }
    if (action == go_along) peers_[who].goes_along = true;
    if (action == peer_fails) fail(peers_[who], step.choose(3));
    if (action == process_acts) act(process, step.choose(4));
    if (action == leave) core_.leave(now_);
    for (int round = 0; round < (action == wait ? 4 : 1); ++round) {
      now_ += action == wait ? 100ms * (1 + 3 * who) : 1ms;
      run();
    }
  }

  std::unique_ptr<Connection> dial(const AgentAddress& agent) override {
    if (agent.id - first_peer >= peer_count) return nullptr;
    Peer& peer = peers_[agent.id - first_peer];
    if (peer.is_silent) return nullptr;
    peer.outgoing = std::make_shared<Line>();
    return std::make_unique<FakeConnection>(peer, peer.outgoing);
  }

  std::vector<Call> accept(Time) override { return std::exchange(calls_, {}); }

 private:
  struct Process {
    SharedLedger memory;
    std::optional<Roster> roster;
    bool has_ruling = false;
  };

  static std::uint64_t incarnation_of(int process) {
    return process < node_width ? process + 1 : 99;
  }

  void say(int who, const PeerMessage::Body& body) {
    say(who, wire::encode(PeerMessage{core_.roster()->id, core_.roster()->generation, body}));
  }

  void say(int who, const wire::Bytes& message) {
    Peer& peer = peers_[who];
    if (!peer.incoming || peer.incoming->state != Connection::State::open) {
      peer.incoming = std::make_shared<Line>();
      calls_.push_back({std::make_unique<FakeConnection>(peer, peer.incoming),
                        wire::encode(sample_address(first_peer + who))});
    }
    peer.incoming->messages.push_back(message);
  }

  static void fail(Peer& peer, int how) {
    if (how == 0) return void(peer.is_silent = !peer.is_silent);
    for (Line* const line : {peer.incoming.get(), peer.outgoing.get()}) {
      if (line == nullptr) continue;
      line->state = how == 1 ? Connection::State::failed : Connection::State::finished;
    }
  }

  void act(int process, int how) {
    SharedLedger& memory = processes_[process].memory;
    if (how == 0) core_.note_exit(incarnation_of(process));
    if (how == 1) memory.header().attendance.last_call = now_ + 1h;
    if (how == 2) ++memory.row(0).voted;
    if (how == 3) ++memory.row(0).done;
  }

  void run() {
    for (const AgentCore::Notice& notice : core_.step(now_)) {
      for (int process = 0; process < process_count; ++process) {
        if (std::ranges::count(notice.to, incarnation_of(process)) > 0)
          check(process, notice.message);
      }
    }
    require_usable(*core_.roster());
    require(core_.roster()->generation >= generation_, "generations never go back");
    generation_ = core_.roster()->generation;
    static_cast<void>(std::tuple{core_.deadline(), core_.is_needed(), core_.has_left()});
    for (int who = 0; who < peer_count; ++who) {
      if (!peers_[who].outgoing) continue;
      for (const wire::Bytes& bytes : std::exchange(peers_[who].outgoing->messages, {})) {
        const auto message = wire::decode<PeerMessage>(bytes);
        require(message || bytes == wire::encode(sample_address(1)), "it can be understood");
        if (!message || !peers_[who].goes_along) continue;
        std::visit([&](const auto& body) { this->agree(who, body); }, message->body);
      }
    }
  }

  void agree(int, const auto&) {}
  void agree(int who, const Report& report) {
    say(who, Report{.version = report.version, .cause = report.cause, .is_ready = true});
  }
  template <typename Value>
  void agree(int who, const Proposal<Value>& proposal) {
    const Ballot accepted = proposal.value ? proposal.ballot : Ballot{};
    say(who, Vote<Value>{proposal.ballot, accepted, proposal.value});
  }

  void check(int number, const ToProcess& message) {
    Process& process = processes_[number];
    if (const auto* const packed = std::get_if<PackedRoster>(&message)) {
      const std::optional<Roster> roster = packed->unpack();
      require(roster && roster->rank_of(incarnation_of(number)) != Roster::newcomer,
              "a process is given only a generation that it is a member of");
      require(!process.roster || roster->generation > process.roster->generation,
              "a process is given each generation once");
      process.roster = roster;
      process.has_ruling = false;
    } else if (const auto* const ruling = std::get_if<Ruling>(&message)) {
      require(process.roster && !std::exchange(process.has_ruling, true),
              "a generation has one ruling");
      require(ruling->verdict.lost.fits(process.roster->size()), "only members are lost");
    }
  }

  Time now_{1h};
  std::array<Peer, peer_count> peers_;
  std::array<Process, process_count> processes_;
  std::vector<Call> calls_;
  AgentCore core_{*this, sample_address(1), {2s}};
  int generation_ = 0;
};

int by(int who, Action action, int how = 0) {
  return action + action_count * (who + peer_count * how);
}

std::vector<PeerMessage::Body> samples_from_a_peer() {
  const Ruling ruling = sample_ruling();
  const Succession succession = sample_succession();
  const Ballot ballot{1, 1};
  const Report crash{.version = 1,
                     .cause = crash_cause(),
                     .done = {1},
                     .possible = {2},
                     .exited = ruling.verdict.lost};
  Report dead_link{.version = 1, .cause = Cause{}};
  dead_link.unreachable.insert(2);
  const Report leaver{.version = 2,
                      .done_by_leavers = EpochByConveyor{1},
                      .exited = crash.exited,
                      .has_left = true};
  return {Ping{},
          crash,
          dead_link,
          Submission{crash},
          Digest{{{dead_link.unreachable, crash}}},
          Receipt{1, dead_link.unreachable},
          Proposal<Ruling>{ballot, ruling},
          Vote<Ruling>{ballot, ballot, ruling},
          ruling,
          Proposal<Succession>{ballot, succession},
          Vote<Succession>{ballot, ballot, succession},
          succession,
          Farewell{leaver, {ballot, ballot, ruling}},
          PackedRoster{sample_roster(job_size, node_width).after(succession)},
          JoinRequest{succession.applicants, {1, 2, 3}},
          OtherApplicants{{sample_address(5)}},
          PresenceQuery{},
          Presence{true, {{2, 9000}}},
          Parcel{sample_address(3), 1, {wire::encode(PeerMessage{7, 0, crash})}},
          SightingQuery{0, {3}},
          Sightings{0, {{.peer = 3, .is_sound = true, .answered_ms_ago = 0, .worked_ms_ago = 0}}},
          RelayRequest{0, 3, 1, 1, {wire::encode(PeerMessage{7, 0, crash})}, 1},
          RelayReceipt{.route = 2, .told_until = 3, .sighting = {3}}};
}

}  // namespace

std::vector<Script> seeds() {
  const Script regroup{step_of(by(0, go_along), 0),
                       step_of(by(1, go_along), 0),
                       step_of(by(0, process_says), FromProcess{RegroupRequest{}}),
                       step_of(by(1, process_says), FromProcess{RegroupRequest{}}),
                       {wait},
                       {wait},
                       {wait},
                       {wait}};
  std::vector<Script> scripts;
  const auto add = [&](Script script) {
    const Script opening = script;
    for (const Script& part : {regroup, opening, regroup, regroup}) {
      script.insert(script.end(), part.begin(), part.end());
    }
    scripts.push_back(script);
  };
  for (const PeerMessage::Body& body : samples_from_a_peer()) {
    add({step_of(by(0, peer_says), body), step_of(by(2, peer_says), body), {wait}});
    add({step_of(by(0, peer_says_whole), PeerMessage{7, 1, body}), {wait}});
  }
  for (const FromProcess& message : samples_from_a_process()) add({step_of(process_says, message)});
  const PeerMessage early_request{7, 1, JoinRequest{}};
  for (int how = 0; how < 3; ++how) {
    add({step_of(by(3, peer_says_whole), early_request), step_of(by(3, peer_fails, how), 0)});
    add({step_of(by(1, peer_says), PeerMessage::Body{}), step_of(by(1, peer_fails, how), 0),
         step_of(by(0, process_acts, how), 0), step_of(by(3, wait), 0)});
  }
  return scripts;
}

void play(Script script) {
  Surroundings surroundings{script.size() % 2 == 1};
  for (Step& step : script) surroundings.take(step);
}

}  // namespace relay::fuzz
