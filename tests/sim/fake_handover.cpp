#include "fake_handover.hpp"

namespace relay::sim {
namespace {

constexpr int dialler = 0;
constexpr int acceptor = 1;
constexpr Duration head_start = 250ms;

}  // namespace

FakeHandover::FakeHandover(Stage& stage, std::array<Body*, 2> bodies, FakeConnection& connection)
    : stage_(stage), bodies_(bodies), connection_(connection) {
  static const Secret key{"the old link's"};
  for (const int end : {dialler, acceptor}) {
    streams_[end] = std::make_unique<FakeStream>(stage, *bodies[end], *bodies[1 - end], connection,
                                                 end, FakeStream::Use::items, [] {});
    streams_[end]->leave_open();
    handovers_[end] = std::make_unique<Handover>(
        *streams_[end], key, end == dialler ? Handover::Role::dialler : Handover::Role::acceptor);
  }
  // A real key is never used twice, and here the offer makes up for that.
  handovers_[dialler]->make({.roster_id = static_cast<std::uint64_t>(++stage.offers)});
  stage.timeline.at(stage.now(), [this] { step(); });
}

void FakeHandover::step() {
  for (const int end : {dialler, acceptor}) {
    if (!is_over_[end] && bodies_[end]->control.is_running()) step_at(end);
  }
  if (is_over_[dialler]) return;
  const Duration age = stage_.now() - began_;
  if (age >= head_start + 2 * stage_.scenario.round_trip ||
      handovers_[dialler]->state() == Handover::State::broken)
    return give_up();
  stage_.timeline.at(stage_.now() + 10us + stage_.random.up_to(age / 2), [this] { step(); });
}

void FakeHandover::step_at(int end) {
  Handover& handover = *handovers_[end];
  if (handover.step() == Handover::State::offered && end == acceptor) {
    handover.accept();
    handover.step();
  }
  if (handover.state() != Handover::State::agreed) return;
  if (end == acceptor) answered_bytes_ = connection_.from[acceptor].sent_bytes;
  const Wire& in = connection_.from[1 - end];
  if (in.read_bytes != (end == acceptor ? in.sent_bytes : answered_bytes_)) {
    stage_.report("P1", "process {} begins a link at the wrong byte of a kept connection",
                  bodies_[end]->id);
  }
  stage_.trace("process {} uses a kept connection to process {}", bodies_[end]->id,
               bodies_[1 - end]->id);
  finish_at(end);
}

void FakeHandover::give_up() {
  const bool is_too_late = is_over_[acceptor];
  const bool has_ended = connection_.has_ended();
  connection_ = {};
  // The ends then hold different connections, which have both been reset.
  for (Wire& wire : connection_.from) {
    if (!is_too_late && !has_ended) break;
    wire.ending = LinkFault::reset;
    wire.ends_at = stage_.now();
  }
  finish_at(dialler);
  finish_at(acceptor);
}

void FakeHandover::finish_at(int end) {
  is_over_[end] = true;
  bodies_[end]->application.wake();
}

}  // namespace relay::sim
