// Decides when a link asks for a new connection, and when it gives up. There is one rule: ask once
// the connection has broken or stalled. Asking is harmless, so nothing has to prove why it failed.
#pragma once

#include <memory>

#include "gateway/transport.hpp"
#include "link/stream_source.hpp"

namespace relay {

class Reconnector {
 public:
  /// The peer is reported once connections have kept failing for `timeout`, with nothing gained.
  Reconnector(Transport& transport, std::unique_ptr<StreamSource> source, Duration timeout)
      : transport_(transport), source_(std::move(source)), timeout_(timeout) {}

  /// Without a source, the first connection is the link's last.
  bool has_source() const { return source_ != nullptr; }
  /// Until this is true, step() has something to do only after an examination.
  bool is_in_trouble() const {
    return has_source() &&
           (has_asked_ || source_->has_news() || transport_.breakage() != LinkFault::none);
  }
  bool has_peer_let_go() const { return source_->has_peer_let_go(); }
  bool is_crowded() const { return source_->is_crowded(); }

  void note_health(Stream::Health health, Time now);
  /// Returns whether the transport has a new connection.
  bool step(bool is_needed, Time now);
  /// See Link::report_if_dead().
  void report_if_dead(Time now);
  /// See Link::part_with_connection().
  void part_with_connection();

 private:
  bool has_gained() const;
  Duration counted_age(Time now) const;
  /// For a connection that is being replaced.
  void count_failure(Time now);
  void forget_failures();

  Transport& transport_;
  std::unique_ptr<StreamSource> source_;
  Duration timeout_;

  bool has_asked_ = false;
  bool is_stalled_ = false;
  Time connected_at_{};
  Time proven_at_{};

  // Since anything was last gained.
  RunningTotal confirmed_total_ = 0;
  int failures_ = 0;
  Duration failing_for_{};
  Duration longest_life_{};
};

}  // namespace relay
