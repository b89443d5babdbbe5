// One agent among peers whose every message is written by hand.
#pragma once

#include <gtest/gtest.h>

#include "jobs.hpp"
#include "membership/agent_core.hpp"
#include "scripted_network.hpp"

namespace relay::test {

class EmptyLedger final : public LedgerMemory {
 public:
  Header& header() override { return header_; }
  Row& row(ConveyorId) override { return row_; }

 private:
  std::span<Row> rows() override { return {}; }

  Header header_;
  Row row_;
};

/// The first of four agents, each with one process. Agents and ranks are numbered from 0.
class AgentAmongPeers : public testing::Test {
 protected:
  static constexpr std::uint64_t process = 1;
  static AgentId id_of(int agent) { return agent + 1; }

  explicit AgentAmongPeers(int size = 4) : roster(spread_roster(size)) {
    core.enrol(roster.members[0], /*is_applicant=*/false, {30s}, ledger);
    core.start(roster, now);
    for (int agent = 1; agent < size; ++agent) connect(agent);
  }

  void connect(int agent) {
    in[agent] = &network.call_from(id_of(agent));
    step();
    out[agent] = &network.calls_to(id_of(agent)).back();
    out[agent]->state = Connection::State::open;
    step();
  }

  void step() {
    for (auto& [agent, line] : in) line->answered_at = now;
    for (auto& [agent, line] : out) line->acknowledge();
    for (AgentCore::Notice& notice : core.step(now)) notices.push_back(std::move(notice.message));
    for (auto& [agent, line] : in) answer_for(agent);
  }

  /// It echoes full packets, and reaches no peer that this agent does not.
  void answer_for(int agent) {
    if (!out.contains(agent)) return;
    const Line& line = *out[agent];
    for (std::size_t& read = read_[&line]; read < line.sent.size(); ++read) {
      const auto message = wire::decode<PeerMessage>(line.sent[read]);
      const auto* const packet = message ? std::get_if<FullPacket>(&message->body) : nullptr;
      if (packet != nullptr && !packet->is_echo && !without_echo.contains(agent))
        say(agent, FullPacket{/*is_echo=*/true, packet->padding});
      const auto* const query = message ? std::get_if<SightingQuery>(&message->body) : nullptr;
      if (query == nullptr) continue;
      Sightings answer{query->asked_ticks};
      for (const AgentId peer : query->peers) answer.sightings.push_back({peer});
      say(agent, std::move(answer));
    }
  }

  void run_for(Duration span) {
    for (const Time end = now + span; now < end; now += 10ms) step();
  }

  /// About the first generation.
  void say(int agent, PeerMessage::Body body) {
    in[agent]->inbox.push_back(wire::encode(PeerMessage{roster.id, 0, std::move(body)}));
  }

  /// In its first report of this generation.
  void let_paths_pass_their_test(int agent) {
    const Report report{.version = 1, .paths_tested = PathsTested::all_direct};
    in[agent]->inbox.push_back(
        wire::encode(PeerMessage{core.roster()->id, core.roster()->generation, report}));
  }

  void reset_connections_with(int agent) {
    in[agent]->state = out[agent]->state = Connection::State::failed;
  }
  Report last_report() {
    const std::vector<Report> reports = out[1]->all<Report>();
    return reports.empty() ? Report{} : reports.back();
  }

  bool stays_once_its_process_has_left_excluded() {
    say(1, Report{.version = 1, .cause = crash_cause(), .expelled = set_of({0})});
    run_for(100ms);
    core.hear(process, Leave{}, now);
    run_for(100ms);
    return core.is_needed();
  }

  template <typename Kind>
  bool was_told() const {
    return std::ranges::any_of(notices,
                               [](const auto& each) { return std::holds_alternative<Kind>(each); });
  }

  Time now = Time{} + 1h;
  const Roster roster;
  EmptyLedger ledger;
  ScriptedNetwork network;
  AgentCore core{network, {id_of(0)}, {30s}};
  std::map<int, Line*> in;
  std::map<int, Line*> out;
  std::vector<ToProcess> notices;
  AgentSet without_echo;

 private:
  std::map<const Line*, std::size_t> read_;
};

}  // namespace relay::test
