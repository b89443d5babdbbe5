// Where the application's thread says that it stands still, for the control thread to pass on.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "job/queue_survey.hpp"
#include "job/wait.hpp"
#include "os/clock.hpp"

namespace relay {

class WaitBoard {
 public:
  /// The process was seen in this wait, with nothing moving, from one time to the other.
  struct Notice {
    Wait wait;
    Time since;
    Time until;
  };

  /// `wake` wakes the control thread. Only one that calls the roll needs that for a notice.
  WaitBoard(std::function<void()> wake, bool calls_the_roll)
      : wake_(std::move(wake)), calls_the_roll_(calls_the_roll) {}

  void post(std::optional<Notice> notice) {
    const bool is_news = notice.has_value();
    {
      const std::scoped_lock lock{mutex_};
      notice_ = std::move(notice);
    }
    if (is_news && calls_the_roll_) wake_();
  }

  std::optional<Notice> read() const {
    const std::scoped_lock lock{mutex_};
    return notice_;
  }

  void give_relief(Relief relief) { relief_ = relief; }
  Relief take_relief() { return relief_.exchange(Relief::none); }

  // For the WaitTracer.

  /// Of a container's overflow memory. It lasts as long as its flag.
  struct Standstill {
    ConveyorId conveyor = 0;
    std::weak_ptr<std::atomic<bool>> is_circle;
    /// Of its cap, if it has one.
    std::optional<double> free_share = {};
  };
  struct Survey {
    std::shared_ptr<const QueueSurvey> queues;
    Time taken_at;
  };

  void post_standstill(Standstill standstill) {
    {
      const std::scoped_lock lock{mutex_};
      standstills_.push_back(std::move(standstill));
    }
    wake_();
  }
  std::vector<Standstill> take_standstills() {
    const std::scoped_lock lock{mutex_};
    return std::exchange(standstills_, {});
  }

  /// The next survey does that.
  void lift_precaution(ConveyorId conveyor) {
    const std::scoped_lock lock{mutex_};
    lifted_.insert(conveyor);
    wants_survey_ = true;
  }
  bool take_lift(ConveyorId conveyor) {
    const std::scoped_lock lock{mutex_};
    return lifted_.erase(conveyor) > 0;
  }

  void ask_for_survey() { wants_survey_ = true; }
  bool wants_survey() const { return wants_survey_; }
  void post_survey(Survey survey) {
    const std::scoped_lock lock{mutex_};
    survey_ = std::move(survey);
    wants_survey_ = false;
  }
  Survey survey() const {
    const std::scoped_lock lock{mutex_};
    return survey_;
  }

 private:
  std::atomic<bool> wants_survey_ = false;
  std::atomic<Relief> relief_ = Relief::none;
  std::function<void()> wake_;
  bool calls_the_roll_;
  mutable std::mutex mutex_;
  std::optional<Notice> notice_;
  std::vector<Standstill> standstills_;
  std::set<ConveyorId> lifted_;
  Survey survey_;
};

}  // namespace relay
