// Whether a path passes only empty packets. A paused peer's kernel takes the first bytes of a new
// call, however full or dead the old connection is. Such a path does not.
#pragma once

#include <functional>

#include "membership/detector/path.hpp"

namespace relay::detector {

class DataCheck {
 public:
  /// For the timeout, the peer's kernel has taken calls, and no data on any connection.
  bool has_failed() const { return has_failed_; }
  /// It has taken a call and not its data, and nothing since.
  bool is_in_doubt() const { return empty_since_ != never; }
  /// While the outbound connection does not work. `has_no_room` may excuse the peer.
  void try_calls(Path& path, const std::function<bool()>& has_no_room, Time now);

 private:
  Time empty_since_ = never;
  bool has_failed_ = false;
};

}  // namespace relay::detector
