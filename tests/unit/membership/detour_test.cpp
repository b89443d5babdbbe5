// One mesh whose path to a peer dies, among thirds whose answers are written by hand. The simulator
// has whole jobs.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "membership/mesh.hpp"
#include "scripted_network.hpp"

namespace relay::test {
namespace {

using detector::own_message;
using testing::ElementsAre;

constexpr AgentId self = 1;
constexpr AgentId peer = 2;
constexpr AgentId third = 3;
constexpr AgentId fourth = 4;
constexpr Duration timeout = 4s;

Sighting reached() {
  return {.peer = peer, .is_sound = true, .answered_ms_ago = 0, .worked_ms_ago = 0};
}

wire::Bytes report(std::uint64_t version) {
  return own_message(Report{.version = version});
}

class Detours : public testing::Test {
 protected:
  Detours() {
    mesh.set_members(std::make_shared<const AgentList>(
        std::vector<AgentAddress>{{self}, {peer}, {third}, {fourth}}));
    for (const AgentId id : {peer, third, fourth}) {
      in[id] = &network.call_from(id);
      step();
      out[id] = &network.calls_to(id).back();
      out[id]->state = Connection::State::open;
      step();
    }
  }

  void step() {
    for (const auto& [id, line] : in) {
      if (id == peer && is_path_dead) continue;
      line->answered_at = now;
      if (out.contains(id)) out[id]->acknowledge();
    }
    for (Mesh::Event& event : mesh.step(own_message(Ping{}), now)) {
      if (!event.message) ++repeats[event.peer];
      if (event.message && event.peer == peer) heard.push_back(std::move(event.message->body));
    }
    for (const auto& [id, sighting] : sightings) answer_as(id, sighting);
  }

  void run_for(Duration span) {
    for (const Time end = now + span; now < end; now += 10ms) step();
  }

  void say(AgentId id, PeerMessage::Body body) {
    in[id]->inbox.push_back(own_message(std::move(body)));
  }

  std::vector<std::uint64_t> versions_heard() const {
    std::vector<std::uint64_t> versions;
    for (const PeerMessage::Body& body : heard) {
      if (const auto* const found = std::get_if<Report>(&body)) versions.push_back(found->version);
    }
    return versions;
  }

  const PeerStatus& status() const { return mesh.status_of(peer); }

  Time now = Time{} + 1h;
  ScriptedNetwork network;
  Mesh mesh{network, {self}, timeout};
  std::map<AgentId, Line*> in;
  std::map<AgentId, Line*> out;
  bool is_path_dead = false;
  /// What each third says of the peer. One without an entry is paused.
  std::map<AgentId, Sighting> sightings;
  bool is_route_broken = false;
  std::map<AgentId, int> repeats;
  std::vector<PeerMessage::Body> heard;

 private:
  void answer_as(AgentId id, const Sighting& sighting) {
    for (std::size_t& read = read_[id]; read < out[id]->sent.size(); ++read) {
      const auto message = wire::decode<PeerMessage>(out[id]->sent[read]);
      if (!message) continue;
      if (const auto* const query = std::get_if<SightingQuery>(&message->body))
        say(id, Sightings{query->asked_ticks, {sighting}});
      if (const auto* const request = std::get_if<RelayRequest>(&message->body)) {
        say(id, RelayReceipt{.asked_ticks = request->asked_ticks,
                             .route = request->route,
                             .told_until = request->first_number,
                             .is_broken = std::exchange(is_route_broken, false),
                             .sighting = sighting});
      }
    }
  }

  std::map<AgentId, std::size_t> read_;
};

TEST_F(Detours, APeerIsNotLateWhileAThirdReachesItAndIsToldOnlyOnThatThirdsWord) {
  sightings = {{third, {peer}}, {fourth, reached()}};
  is_path_dead = true;
  run_for(3 * timeout);
  EXPECT_FALSE(status().is_late || status().is_unreachable());
  mesh.send(peer, report(1), now);
  step();
  EXPECT_FALSE(status().is_told);
  EXPECT_THAT(out[fourth]->all<RelayRequest>().back().messages, ElementsAre(report(1)));
  run_for(300ms);
  EXPECT_TRUE(status().is_told);
}

TEST_F(Detours, APathThatTakesCallsAndNoDataGetsARouteBeforeItsTimeout) {
  sightings = {{third, {peer}}, {fourth, {peer}}};
  is_path_dead = true;
  mesh.send(peer, report(1), now);
  // Its probes are answered, and its calls taken, as a paused peer's would be.
  for (const Time end = now + timeout * 3 / 4; now < end; now += 10ms) {
    if (now >= end - timeout / 4) sightings[third] = reached();
    in[peer]->answered_at = now;
    for (Line& call : network.calls_to(peer)) {
      if (call.state == Connection::State::connecting) call.state = Connection::State::greeting;
      call.carries_data = false;
    }
    step();
  }
  EXPECT_FALSE(out[third]->all<RelayRequest>().empty());
}

TEST_F(Detours, ARouteEndsOnceItsPathHasHealedThoughTheThirdsAnswersAreNewer) {
  sightings = {{third, reached()}};
  is_path_dead = true;
  run_for(timeout);
  ASSERT_TRUE(mesh.is_detoured(peer));
  for (const Time end = now + 2 * timeout; now < end; run_for(10ms)) {
    in[peer]->answered_at = now - 600ms;
    out[peer]->acknowledge();
  }
  EXPECT_FALSE(mesh.is_detoured(peer));
}

TEST_F(Detours, EverythingIsRepeatedOnEachNewRoute) {
  sightings = {{third, reached()}, {fourth, {peer}}};
  is_path_dead = true;
  repeats.clear();
  run_for(timeout);
  EXPECT_EQ(repeats[peer], 1);
  is_route_broken = true;
  run_for(1s);
  EXPECT_EQ(repeats[peer], 2);
  sightings = {{fourth, reached()}};
  run_for(2s);
  EXPECT_EQ(repeats[peer], 3);
  EXPECT_FALSE(status().is_late);
}

TEST_F(Detours, NoMessageIsHeardTwiceOrAfterALaterOne) {
  say(third, Parcel{{peer}, 2, {report(2), report(3)}});
  step();
  say(peer, Report{.version = 1});
  say(peer, Parcel{{peer}, 2, {report(2)}});
  say(fourth, Parcel{{peer}, 3, {report(3), report(4)}});
  step();
  EXPECT_THAT(versions_heard(), ElementsAre(2, 3, 4));
}

TEST_F(Detours, APeerThatNoRunningThirdReachesTimesOutAsSoonBesideAPausedOne) {
  sightings = {{third, {peer}}};
  is_path_dead = true;
  run_for(timeout + 300ms);
  EXPECT_TRUE(status().is_unreachable());
}

TEST_F(Detours, TheTimeoutRunsFromWhenTheLastThirdLostThePeer) {
  sightings = {{third, reached()}, {fourth, {peer}}};
  is_path_dead = true;
  run_for(2 * timeout);
  sightings[third] = {peer};
  run_for(timeout - 1s);
  EXPECT_FALSE(status().is_unreachable());
  run_for(1300ms);
  EXPECT_TRUE(status().is_unreachable());
}

TEST_F(Detours, TheVerdictWaitsWhileAllThirdsArePausedUnlessTheyAreWrittenOff) {
  is_path_dead = true;
  run_for(3 * timeout);
  mesh.write_off(third);
  run_for(timeout);
  EXPECT_FALSE(status().is_unreachable());
  mesh.write_off(fourth);
  step();
  EXPECT_TRUE(status().is_unreachable());
}

TEST_F(Detours, ItAlsoWaitsForOnePausedThirdIfThePeerIsKnownToLive) {
  sightings = {{third, {.peer = peer, .detoured_ms_ago = 0}}};
  is_path_dead = true;
  run_for(3 * timeout);
  EXPECT_FALSE(status().is_unreachable());
  sightings[fourth] = {peer};
  run_for(1s);
  EXPECT_TRUE(status().is_unreachable());
}

TEST_F(Detours, AThirdHandsOnTheFarewellOfOneThatLeftBehindADeadPath) {
  sightings = {{third, {.peer = peer, .farewell = own_message(Farewell{})}}};
  is_path_dead = true;
  run_for(timeout);
  EXPECT_TRUE(status().is_gone);
  EXPECT_TRUE(std::holds_alternative<Farewell>(heard.at(0)));
}

TEST_F(Detours, AsAThirdItPassesNothingOnAfterAGap) {
  say(third, RelayRequest{.peer = peer, .route = 5, .first_number = 5, .messages = {report(1)}});
  say(third, RelayRequest{.peer = peer, .route = 5, .first_number = 7, .messages = {report(3)}});
  step();
  ASSERT_EQ(out[peer]->all<Parcel>().size(), 1U);
  EXPECT_EQ(out[peer]->all<Parcel>().front().sender.id, third);
  EXPECT_TRUE(out[third]->all<RelayReceipt>().back().is_broken);
}

}  // namespace
}  // namespace relay::test
