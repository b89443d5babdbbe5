// The connection that a peer dialled. This end hardly ever writes to it, so the kernel's keepalive
// never stops or backs off there.
#pragma once

#include "membership/detector/call.hpp"
#include "membership/detector/timing.hpp"

namespace relay::detector {

class Inbound {
 public:
  explicit Inbound(Time alive_at = {}) : alive_at_(alive_at) {}

  /// Null if there is none.
  Connection* connection() const { return connection_.get(); }
  bool is_up() const { return connection_ != nullptr; }
  /// The kernel probes it only from then on.
  Time accepted_at() const { return accepted_at_; }
  /// The last message, and the last sign of life of any kind.
  Time heard_at() const { return heard_at_; }
  Time alive_at() const { return alive_at_; }
  /// When the peer's kernel last answered a probe, if that can be told.
  std::optional<Time> last_answer(Time now) const;

  void accept(std::unique_ptr<Connection> connection, const Timing& timing, Time now);
  void drop() { connection_.reset(); }
  void note_message(Time now) { heard_at_ = alive_at_ = now; }
  void note_answer(Time time) { alive_at_ = std::max(alive_at_, time); }
  /// What has just been read may have lain there for all of a pause of this agent.
  void backdate(Time alive_before_reading, Time now);

  void probe_as_usual(const Timing& timing);
  void stop_probing();
  /// Once a second, or as usual again.
  void probe_often(bool is_often, const Timing& timing);
  /// Returns whether a probe has been brought forward, and may spare a ping.
  bool probe_early(const Timing& timing, Time now);
  /// Returns whether one had been.
  bool end_early_probe(bool is_urgent, const Timing& timing);
  /// Probes at once, unless it did so less than `interval` ago. Returns whether it was time.
  bool probe_now(Duration interval, Time now);

 private:
  std::unique_ptr<Connection> connection_;
  Time accepted_at_{};
  Time heard_at_{};
  Time alive_at_;
  Time next_probe_{};
  bool is_probed_early_ = false;
  bool is_probed_often_ = false;
};

}  // namespace relay::detector
