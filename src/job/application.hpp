// A spare's or a replacement's wait to be admitted. It keeps a few members as sponsors, who put it
// forward at the next regroup and tell it of every new generation.
#pragma once

#include <list>
#include <optional>

#include "job/line.hpp"

namespace relay {

class Application {
 public:
  /// A generation with this process in it, and the connection with the member that told of it.
  struct Grant {
    Roster roster;
    std::uint64_t sponsor = 0;
    std::unique_ptr<Channel> channel;
  };

  Application(Switchboard& switchboard, Member self, Roster latest);

  /// Returns the generation that has admitted this process, once there is one.
  std::optional<Grant> step(Time now);
  /// No member is left to ask.
  bool is_hopeless() const { return sponsors_.empty() && members_approached_ == latest_.size(); }

 private:
  struct Sponsor {
    std::uint64_t incarnation;
    Line line;
    Time last_answer;
  };

  void approach_next_member(Time now);

  Switchboard& switchboard_;
  Member self_;
  Roster latest_;
  std::list<Sponsor> sponsors_;
  int members_approached_ = 0;
  Time next_approach_{};
};

}  // namespace relay
