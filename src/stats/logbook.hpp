// What a process knows of its own traffic. The application's thread writes a sample now and then,
// and the control thread reads, so it can answer whatever the application is doing.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <span>

#include "stats/account.hpp"
#include "stats/idleness.hpp"

namespace relay::insight {

/// What one link did between two samples.
struct LinkSample {
  int hop = 0;
  Rank peer = 0;
  Rank peer_launch_rank = 0;
  std::uint64_t bytes = 0;
  bool is_full = false;
};

/// What one conveyor did between two times. It always lists the same links, in the same order.
struct Sample {
  Time from;
  Time to;
  /// The process was paused, or did not advance this conveyor.
  bool was_away = false;
  /// Of the whole process, since any conveyor's last sample.
  Idleness idleness;
  Counts counts;
  std::span<const LinkSample> links;
};

class Logbook {
 public:
  /// A conveyor's place in the logbook.
  class Page {
   public:
    Page(int generation, ConveyorId conveyor, std::function<void()> catch_up)
        : generation_(generation), conveyor_(conveyor), catch_up_(std::move(catch_up)) {}

    /// Takes no lock, since an epoch may last only microseconds.
    void set_position(Epoch epoch, Phase phase) {
      position_.store(epoch << phase_bits | static_cast<Epoch>(phase), std::memory_order_relaxed);
    }
    /// What has moved since the last sample. It takes no lock either.
    void set_unsampled(std::uint64_t pushed, std::uint64_t delivered) {
      unsampled_pushed_.store(pushed, std::memory_order_relaxed);
      unsampled_delivered_.store(delivered, std::memory_order_relaxed);
    }

   private:
    friend class Logbook;
    static constexpr int phase_bits = 8;

    Counts unsampled() const {
      return {unsampled_pushed_.load(std::memory_order_relaxed),
              unsampled_delivered_.load(std::memory_order_relaxed)};
    }

    int generation_;
    ConveyorId conveyor_;
    std::function<void()> catch_up_;
    std::atomic<std::uint64_t> position_ = 0;
    std::atomic<std::uint64_t> unsampled_pushed_ = 0;
    std::atomic<std::uint64_t> unsampled_delivered_ = 0;
    std::vector<Queue> queues_;
  };

  /// Without history there are readings, but the account stays empty.
  explicit Logbook(bool keeps_history);

  bool keeps_history() const { return keeps_history_; }
  /// For the application's thread alone. Only the history needs it.
  IdleMeter& idle_meter() { return idle_meter_; }
  ProgressBoard& progress() { return progress_; }

  Page& open_page(int generation, ConveyorId conveyor, std::function<void()> catch_up = {});
  /// Has every conveyor record what has moved since its last sample. For the application's thread.
  void catch_up();
  void close_page(const Page& page);
  void record(Page& page, const Sample& sample);
  /// Only the first for each generation counts. Its time is filled in.
  void record(Incident incident, Time now);

  /// All but how long the application has been away.
  Reading reading(int generation, Time now) const;
  Account account() const;

 private:
  Microseconds date_of(Time time) const;
  void add_to_history(const Sample& sample, Microseconds full);

  const bool keeps_history_;
  const Time opened_ = Clock::now();
  /// The calendar is read once, so that setting the clock can't bend a timeline.
  const Microseconds opening_date_;
  IdleMeter idle_meter_;
  ProgressBoard progress_;

  mutable std::mutex mutex_;
  std::list<Page> pages_;
  Counts counts_;
  std::vector<Incident> incidents_;
  Timeline timeline_;
  std::map<Rank, Flow> flows_;
  std::vector<Absence> absences_;
  /// Conveyors that run side by side must not count the same time twice.
  Time accounted_until_{};
};

/// Zero for one that is negative.
Microseconds in_microseconds(Duration duration);

}  // namespace relay::insight
