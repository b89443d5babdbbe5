// Membership hears any gossip, farewell or roster from any peer, among evidence of its own. What it
// says stays well formed, a verdict never changes, and a successor includes this process.
#include "control_samples.hpp"
#include "membership/membership.hpp"

namespace relay::fuzz {
namespace {

enum Action { hear, wait, regroup, witness_exit, complain, attest, refuse, action_count };

class Listener {
 public:
  Listener() { ledger_.await(ledger_.add_conveyor(), 1); }

  void take(Step& step) {
    const int action = step.choose(action_count);
    const Rank peer = 1 + step.choose(job_size - 1);
    if (const auto message = wire::decode<Message>(step.bytes); message && action == hear) {
      hear_from(peer, *message);
    }
    if (action == wait) now_ += 400ms;
    if (action == regroup) {
      membership_.ask_to_regroup({.allow_minority = step.choose(2) == 1}, now_);
    }
    if (action == witness_exit) membership_.witness_exit(peer, now_);
    if (action == refuse) {
      const bool is_call_needed = step.choose(2) == 1;
      const Refusal refusal = step.choose(2) == 1 ? Refusal::by_newcomer : Refusal::anonymous;
      membership_.note_refusal(peer, refusal, is_call_needed, now_);
    }
    if (action == complain) membership_.complain_of(1, now_);
    if (action == attest && membership_.attestation_since(now_)) membership_.attest(peer);
    membership_.tick(now_);
    check();
  }

 private:
  void hear_from(Rank peer, const Message& message) {
    if (const auto* const gossip = std::get_if<Gossip>(&message)) {
      membership_.hear(peer, *gossip, now_);
    } else if (const auto* const farewell = std::get_if<Farewell>(&message)) {
      membership_.hear(peer, *farewell, now_);
    } else if (const auto* const elsewhere = std::get_if<Elsewhere>(&message)) {
      membership_.hear(peer, elsewhere->roster, now_);
    } else if (const auto* const succession = std::get_if<Succession>(&message)) {
      membership_.hear(peer, *succession, now_);
    }
  }

  void check() {
    require(membership_.gossip().is_well_formed(shape_), "it spreads only well-formed gossip");
    for (const Rank rank : membership_.ranks_to_seek(now_)) {
      require(rank > 0 && rank < job_size, "it seeks only its peers");
    }
    if (const auto verdict = ledger_.verdict()) {
      const std::vector<Rank> lost = explain(*verdict, roster_).lost;
      require(!first_list_ || lost == *first_list_, "the list never changes");
      first_list_ = lost;
    }
    if (const auto& successor = membership_.successor()) {
      require_usable(*successor);
      require(successor->rank_of(roster_.members.front().incarnation) != Roster::newcomer,
              "it enters only a generation that it is a member of");
      require(successor->generation == roster_.generation + 1, "generations count up by one");
    }
  }

  const Roster roster_ = sample_roster(job_size, node_width);
  const Shape shape_ = roster_.shape();
  Ledger ledger_;
  Membership membership_{roster_, shape_, 0, ledger_};
  Time now_{1h};
  std::optional<std::vector<Rank>> first_list_;
};

}  // namespace

std::vector<Script> seeds() {
  std::vector<Script> scripts;
  for (const Message& message : sample_messages()) {
    scripts.push_back({step_of(hear, message), {wait}, {regroup}, step_of(hear, message), {wait}});
  }
  return scripts;
}

void play(Script script) {
  Listener listener;
  for (Step& step : script) listener.take(step);
}

}  // namespace relay::fuzz
