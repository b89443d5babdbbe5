#include "fake_line.hpp"

namespace relay::sim {
namespace {

constexpr Duration first_wait_for_done = 250ms;
/// A real process naps for no longer.
constexpr Duration examination_interval = 1s;

}  // namespace

class FakeLine::Source final : public StreamSource {
 public:
  Source(FakeLine& line, int end) : line_(line), end_(end), side_(line.sides_[end]) {}
  ~Source() override {
    side_.has_let_go = true;
    side_.is_asking = false;
  }

  void ask() override {
    side_.is_asking = true;
    if (side_.offered == side_.taken) line_.call(end_);
  }
  void call_off() override { side_.is_asking = false; }
  void give_up() override {
    line_.stage_.report("Accuracy", "process {} gives up on a link that works", side_.body->id);
  }
  bool has_peer_let_go() const override { return side_.is_told_of_letting_go; }
  void give_back(std::unique_ptr<Stream> stream) override {
    line_.give_back(end_, static_cast<FakeStream&>(*stream));
  }

  /// This is called in every turn.
  bool has_news() const override {
    if (!side_.is_asking && line_.connections_[side_.taken].is_in_trouble(end_)) {
      side_.body->application.wake_by(line_.stage_.now() + examination_interval);
    }
    if (side_.is_asking || side_.offered > 0) line_.poll_for_done(end_, first_wait_for_done);
    return side_.offered > side_.taken || has_peer_let_go();
  }

  std::optional<Connection> take() override {
    static_cast<void>(has_news());
    if (side_.offered == side_.taken) return std::nullopt;
    side_.taken = side_.offered;
    side_.is_asking = false;
    line_.stage_.trace("process {} takes connection {} to process {}", side_.body->id, side_.taken,
                       line_.sides_[1 - end_].body->id);
    Connection taken{.sequences = {.sending = FrameSequence(side_.taken, end_),
                                   .receiving = FrameSequence(side_.taken, 1 - end_)}};
    taken.is_peer_away = line_.connections_[side_.taken].absent_end == 1 - end_;
    taken.stream = line_.make_stream(end_);
    return taken;
  }

 private:
  FakeLine& line_;
  int end_;
  Side& side_;
};

FakeLine::FakeLine(Stage& stage, std::array<Body*, 2> bodies, bool takes_kept)
    : stage_(stage), connections_(1) {
  for (const int end : {0, 1}) sides_[end].body = bodies[end];
  const auto kept = stage.kept_connections.find({bodies[0]->id, bodies[1]->id});
  if (!takes_kept || kept == stage.kept_connections.end()) return;
  connections_.front() = std::move(*stage.kept_connections.extract(kept).mapped());
  handover_ = std::make_unique<FakeHandover>(stage, bodies, connections_.front());
}

void FakeLine::give_back(int end, FakeStream& stream) {
  Side& side = sides_[end];
  const bool was_the_links = !handover_ || handover_->is_over_at(end);
  if (!stage_.scenario.keeps_connections || !side.body->is_alive() || !was_the_links) return;
  stream.leave_open();
  side.has_given_back = true;
  if (const Side& peer = sides_[1 - end]; peer.has_given_back && peer.taken == side.taken) {
    stage_.kept_connections.emplace(std::pair{sides_[0].body->id, sides_[1].body->id},
                                    &connections_[side.taken]);
  }
}

std::unique_ptr<Stream> FakeLine::open(int end, End details) {
  static_cast<End&>(sides_[end]) = std::move(details);
  sides_[end].is_opened = true;
  return make_stream(end);
}

std::unique_ptr<StreamSource> FakeLine::make_source(int end) {
  return std::make_unique<Source>(*this, end);
}

std::unique_ptr<Stream> FakeLine::make_stream(int end) {
  const Side& side = sides_[end];
  return std::make_unique<FakeStream>(stage_, *side.body, *sides_[1 - end].body,
                                      connections_[side.taken], end, side.use,
                                      [this, end] { call(end); });
}

void FakeLine::send_to(int end, std::function<void()> arrive) {
  const Time arrival =
      stage_.paths.arrival(sides_[1 - end].body->host, sides_[end].body->host, stage_.now());
  if (arrival == never) return;
  stage_.timeline.at(arrival,
                     [this, end, arrive = std::move(arrive)] { in_control_thread(end, arrive); });
}

void FakeLine::in_control_thread(int end, const std::function<void()>& step) {
  const Thread& control = sides_[end].body->control;
  if (control.is_running()) return step();
  if (control.runs_at() == never) return;
  stage_.timeline.at(control.runs_at(), [this, end, step] { in_control_thread(end, step); });
}

void FakeLine::call(int caller) {
  if (std::exchange(sides_[caller].is_calling, true)) return;
  in_control_thread(caller,
                    [this, caller] { send_to(1 - caller, [this, caller] { answer(caller); }); });
}

void FakeLine::answer(int caller) {
  Side& side = sides_[caller];
  const Side& callee = sides_[1 - caller];
  if (callee.has_let_go) {
    return send_to(caller, [&side, done = callee.done()] {
      if (side.has_let_go) return;
      if (side.use == FakeStream::Use::to_parent) side.ledger->learn_done(side.conveyor, done);
      side.is_told_of_letting_go = true;
      side.body->application.wake();
    });
  }
  const std::size_t connection = connections_.size();
  connections_.emplace_back();
  if (callee.offered > callee.taken) connections_.back().absent_end = 1 - caller;
  offer(1 - caller, connection);
  send_to(caller, [this, &side, caller, connection] {
    side.is_calling = false;
    offer(caller, connection);
    if (side.is_asking && side.offered == side.taken) call(caller);
  });
}

void FakeLine::offer(int end, std::size_t connection) {
  Side& side = sides_[end];
  side.offered = std::max(side.offered, connection);
  side.body->application.wake();
}

/// A paused parent's agent reads its ledger.
void FakeLine::poll_for_done(int end, Duration wait) {
  Side& side = sides_[end];
  if (side.use != FakeStream::Use::to_parent || side.has_let_go || side.is_polling) return;
  const Ledger::Progress progress = side.ledger->progress_of(side.conveyor);
  if (!progress.has_voted || progress.done == progress.awaited) return;
  side.is_polling = true;
  stage_.timeline.at(stage_.now() + wait, [this, &side, end, wait] {
    const Side& parent = sides_[1 - end];
    send_to(end, [this, &side, end, wait, done = parent.is_opened ? parent.done() : 0] {
      side.is_polling = false;
      if (side.has_let_go) return;
      side.ledger->learn_done(side.conveyor, done);
      if (side.ledger->has_news()) side.body->application.wake();
      poll_for_done(end, 2 * wait);
    });
  });
}

}  // namespace relay::sim
