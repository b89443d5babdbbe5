#include "light_program.hpp"

namespace relay::sim {

LightProgram::LightProgram(const Post& post)
    : post_(post),
      tree_(tree_position(post.cohort.shape, post.rank)),
      epoch_{.conveyor = post.ledger.add_conveyor()},
      endgame_(post.ledger, epoch_.conveyor, tree_) {}

Status LightProgram::step() {
  if (status_ != Status::working) {
    const bool is_last = std::cmp_equal(epoch_.epoch, post_.stage.scenario.epochs) ||
                         (post_.body.must_leave && epoch_.epoch > 0);
    if (status_ == Status::failed || is_last) return status_;
    endgame_.begin(++epoch_.epoch, {});
    const bool has_items =
        (post_.stage.scenario.seed + epoch_.epoch) % post_.stage.scenario.epochs_per_push == 0;
    if (has_items && post_.rank == post_.cohort.shape.size() / 2) endgame_.note_items();
    if (post_.stage.scenario.has_no_early_votes) endgame_.note_items();
    post_.checker_of(epoch_).note_advance(post_.rank, /*no_more_pushes=*/true);
    begun_at_ = post_.stage.now();
  }
  const bool had_voted = post_.has_voted(epoch_);
  status_ = advance();
  if (!post_.body.is_alive()) return Status::working;
  if (status_ != Status::working) {
    post_.record_outcome(epoch_, status_, begun_at_);
    post_.body.application.wake();
  } else if (!had_voted && post_.has_voted(epoch_)) {
    post_.stage.on_moment(Moment::vote, post_.body.id);
  }
  return Status::working;
}

/// As Engine::advance does.
Status LightProgram::advance() {
  const Time now = post_.stage.now();
  if (post_.ledger.has_news()) {
    const Status ruling = post_.ledger.status(epoch_.conveyor, epoch_.epoch);
    if (ruling == Status::done) send(endgame_.accept_done());
    if (ruling != Status::working || post_.ledger.is_halted()) return ruling;
  }
  hear_waves();
  if (endgame_.wants_tally(now)) {
    send(endgame_.answer({}, now));
    post_.body.application.wake_by(endgame_.wants_tally(now) ? now : never);
  }
  post_.body.application.wake_by(endgame_.deadline(now));
  return endgame_.is_done() ? Status::done : Status::working;
}

void LightProgram::hear_waves() {
  std::vector<Wave>& waves = post_.cohort.waves[post_.rank];
  for (std::size_t index = 0; index < waves.size() && !endgame_.is_done();) {
    const Wave wave = waves[index];
    if (wave.arrival > post_.stage.now()) {
      post_.body.application.wake_by(wave.arrival);
      ++index;
      continue;
    }
    waves.erase(waves.begin() + static_cast<long>(index));
    if (wave.is_from_parent) {
      send(endgame_.hear_parent(wave.message));
    } else {
      endgame_.hear_child(wave.message);
    }
  }
}

void LightProgram::send(const Endgame::Output& output) {
  if (output.to_parent) send_to(*tree_.parent, *output.to_parent);
  if (output.to_witnesses) {
    for (const Rank child : std::span{tree_.children}.first(tree_.witness_children)) {
      send_to(child, *output.to_witnesses);
    }
  }
  if (!output.to_children) return;
  for (const Rank child : tree_.children) send_to(child, *output.to_children);
}

void LightProgram::send_to(Rank reader, const WaveMessage& message) {
  post_.stage.on_moment(Moment::step, post_.body.id);
  if (!post_.body.is_alive()) return;
  Body& peer = post_.cohort.body_of(reader);
  Wave wave{post_.stage.paths.arrival(post_.body.host, peer.host, post_.body.application.runs_at()),
            reader != tree_.parent, message};
  // Only a parent ever has two messages on one edge.
  for (const Wave& earlier : post_.cohort.waves[reader]) {
    if (wave.is_from_parent && earlier.is_from_parent) {
      wave.arrival = std::max(wave.arrival, earlier.arrival);
    }
  }
  post_.cohort.waves[reader].push_back(wave);
  peer.application.wake_by(wave.arrival);
}

}  // namespace relay::sim
