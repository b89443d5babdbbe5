// Tells a paused peer from one that died in a cut, by a ping on the inbound connection.
//
// Until a dead agent's close is sent again, its kernel answers probes, and a stranger may take
// plain calls. Its word that it has no room may be old. Only data on an old connection shows which
// it is.
#pragma once

#include "membership/detector/path.hpp"

namespace relay::detector {

class Challenge {
 public:
  /// If none is under way, and this is the moment for one. There must be an outbound connection.
  void make_if_due(const Path& path, Time now);
  /// The inbound connection has ended, in good order or not.
  void note_end(bool is_orderly, const RoundTrips& trips, Time now);
  bool is_passed(const Path& path, Time now) const;
  bool is_failed(const Path& path, Time now) const;

 private:
  /// And nothing has come of either connection since, but the answer to it.
  bool is_under_way(const Path& path) const;

  Time made_at_{};
  bool is_reset_ = false;
};

}  // namespace relay::detector
