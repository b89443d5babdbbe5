// What two control threads do to have a kept connection serve a new link: the real handover, over
// all that the old link has left on the wire, and under the same blows as any stream.
#pragma once

#include <array>
#include <memory>

#include "fake_stream.hpp"
#include "link/handover.hpp"

namespace relay::sim {

/// It must last as long as the timeline runs. End 0 is the dialler.
class FakeHandover {
 public:
  FakeHandover(Stage& stage, std::array<Body*, 2> bodies, FakeConnection& connection);

  /// Whether that end's link may use the connection.
  const bool& is_over_at(int end) const { return is_over_[end]; }

 private:
  void step();
  void step_at(int end);
  /// The dialler has called instead.
  void give_up();
  void finish_at(int end);

  Stage& stage_;
  std::array<Body*, 2> bodies_;
  FakeConnection& connection_;
  Time began_ = stage_.now();
  std::array<std::unique_ptr<FakeStream>, 2> streams_;
  std::array<std::unique_ptr<Handover>, 2> handovers_;
  std::array<bool, 2> is_over_{};
  /// All that the acceptor had sent with its answer.
  std::uint64_t answered_bytes_ = 0;
};

}  // namespace relay::sim
