// The program of most large jobs: epochs without items. It runs the real endgame and ledger, on a
// tree whose edges are only delays.
#pragma once

#include "post.hpp"
#include "route/tree.hpp"

namespace relay::sim {

class LightProgram final : public Application {
 public:
  explicit LightProgram(const Post& post);

  bool is_connected() const override { return true; }
  Status step() override;

 private:
  Status advance();
  void hear_waves();
  void send(const Endgame::Output& output);
  void send_to(Rank reader, const WaveMessage& message);

  Post post_;
  TreePosition tree_;
  EpochId epoch_;
  Endgame endgame_;
  Status status_ = Status::done;
  Time begun_at_;
};

}  // namespace relay::sim
