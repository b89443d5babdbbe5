// The time that a process has spent in turns of its loop in which nothing moved, naps included.
//
// That is a matter of the process and not of one conveyor: while one has nothing to do, the program
// may be busy with another, or blocked by it.
#pragma once

#include <cstdint>
#include <vector>

#include "os/clock.hpp"

namespace relay::insight {

struct Idleness {
  /// A push was refused.
  Duration blocked{};
  Duration waiting{};
};

class IdleMeter {
 public:
  /// A conveyor, as the meter sees it.
  class Source {
   public:
    /// Changes whenever anything moves.
    virtual std::uint64_t activity() const = 0;

   protected:
    ~Source() = default;

   private:
    friend class IdleMeter;

    std::uint64_t activity_counted_ = 0;
    std::uint64_t hold_ups_seen_ = 0;
  };

  void add(Source& source) { sources_.push_back(&source); }
  void remove(Source& source) { std::erase(sources_, &source); }

  /// Accounts for the time since the last call. `now` is when an advance() of `source` returns.
  void count(Source& source, bool is_held_up, Time now);
  /// What has been counted since the last call of this.
  Idleness take();

 private:
  static bool has_moved(Source& source);

  std::vector<Source*> sources_;
  Idleness idleness_;
  Time counted_until_{};
  /// The calls in which a source was held up.
  std::uint64_t hold_ups_ = 0;
};

}  // namespace relay::insight
