// One process's end of a conveyor: the real engine and gateways, on fake shared memory and streams.
// It does what the public ConveyorBase does, and tells the checkers of every push, pull and
// outcome.
#pragma once

#include <optional>
#include <vector>

#include "conveyor/engine.hpp"
#include "post.hpp"

namespace relay::sim {

class Lane {
 public:
  explicit Lane(const Post& post);

  /// Whether every peer has made its end too.
  bool is_connected() const;

  void begin(Ending ending);
  void advance(bool no_more_pushes);
  void flush() { engine_.flush(post_.stage.now()); }
  bool push(Rank target);
  /// Returns the sender. Follow it with keep() or unpull().
  std::optional<Rank> pull();
  void keep();
  void unpull() { engine_.unpull(); }

  Status status() const { return status_; }
  bool is_working() const { return status_ == Status::working; }
  bool have_own_items_arrived() const { return checker_->have_all_arrived_from(post_.rank); }
  const Engine& engine() const { return engine_; }

 private:
  LinkSet make_links(int hop, std::span<const Rank> peers);
  bool has_lanes() const;
  Routes draw_routes() const;
  LinkSet make_lanes(std::span<const Rank> peers);
  std::shared_ptr<LanePool> lane_pool_of(Rank gateway) const;
  Gateway::Settings draw_gateway(int hop, int links) const;
  std::unique_ptr<Link> make_shared_link(LinkId id);
  std::unique_ptr<Link> make_network_link(LinkId id, Gateway& gateway);
  Rank sender_of(const std::byte* record) const;

  Post post_;
  EpochId epoch_;
  /// For each link, whether its peer has made its end.
  std::vector<const bool*> far_ends_;
  std::shared_ptr<LaneIntake> intake_;
  detail::PushState push_;
  detail::PullState pull_;
  Engine engine_;

  DeliveryChecker* checker_ = nullptr;
  Status status_ = Status::done;
  Time begun_at_;
};

}  // namespace relay::sim
