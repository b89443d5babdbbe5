// The way into a running job through any of its launchers, for `relay run --join`. A place follows
// from the node rank alone, so launchers need not agree on it, and nothing is kept of those that
// have asked. The agents admit them like any applicants. See journal/193-joining.md.
#pragma once

#include <list>
#include <memory>
#include <variant>

#include "bootstrap/messages.hpp"
#include "channel/reception.hpp"

namespace relay::bootstrap {

/// A node rank of the launch has its old ranks. Each higher one has a range above all of those, as
/// long as the largest of the launch. Otherwise it returns the objection.
std::variant<Placement, std::string> place_joiner(const RankLayout& layout,
                                                  const Announcement& node);

class Entrance {
 public:
  Entrance(JobIdentity identity, RankLayout layout)
      : identity_(std::move(identity)), layout_(std::move(layout)) {}

  void answer(Caller caller, const Roster& roster, Time now);
  /// Call after every wait on the poller.
  void step(Time now);

 private:
  /// One that has yet to take all of its answer.
  struct Joiner {
    std::unique_ptr<Channel> channel;
    Time answered_at;
  };

  std::variant<Placement, std::string> judge(const Announcement& node) const;

  JobIdentity identity_;
  RankLayout layout_;
  std::list<Joiner> joiners_;
};

}  // namespace relay::bootstrap
