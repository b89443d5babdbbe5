// Writes one process's record. record.hpp has the format.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "descriptor.hpp"
#include "record/moment.hpp"
#include "record/record.hpp"

namespace chaos {

class Recorder {
 public:
  Recorder(const std::filesystem::path& directory, const Identity& identity);
  Recorder(const Recorder&) = delete;
  ~Recorder();

  void note_failure_to_start(const Ranks& missing, const std::string& message);
  void note_joined(const Lineup& lineup, Rank rank);

  void begin_epoch();
  /// The item that is due to go to that target next.
  Item next_item(Rank target, bool is_final) const {
    Item item{pushed_[target], static_cast<std::uint16_t>(epoch_),
              static_cast<std::uint8_t>(generation_), is_final};
    item.seal = item.seal_for(rank_, target);
    return item;
  }
  void note_pushed(Rank target) { ++pushed_[target]; }
  void note_pulled(const Item& item, Rank from) {
    const bool is_due = static_cast<std::size_t>(from) < pulled_.size() &&
                        item.sequence == pulled_[from] && item.seal == item.seal_for(from, rank_) &&
                        item.epoch == static_cast<std::uint16_t>(epoch_) &&
                        item.generation == static_cast<std::uint8_t>(generation_);
    if (!is_due) [[unlikely]] {
      return note_stray(item, from);
    }
    ++pulled_[from];
    ++pulled_in_epoch_;
  }
  /// Call just before advance().
  void note_advancing(bool is_closed, Seconds time);
  void note_done();
  void note_failure(const relay::Failure& failure);

  void note_keeping(const StateSettings& settings, int node, bool is_sound = true);
  void note_commit(const CommitSeen& seen);
  void note_failed_step(Moment step);

  void note_refusal(const std::string& message);
  void note_own_fault(const std::string& line);
  void note_leaving();

 private:
  void note_stray(const Item& item, Rank from);
  void write_notice(const char* kind, const Notice& notice);
  void write_event(const char* kind, nlohmann::json event, Seconds time = now());

  std::string stem_;
  Descriptor epochs_file_;
  Descriptor events_file_;
  std::byte* mapping_;
  std::size_t file_bytes_ = 0;
  std::size_t used_bytes_ = 0;

  int generation_ = 0;
  int job_size_ = 0;
  Rank rank_ = 0;
  int epoch_ = 0;
  int stray_count_ = 0;

  EpochHead* head_ = nullptr;
  std::span<Count> pushed_;
  std::span<Count> pulled_;
  std::uint64_t pulled_in_epoch_ = 0;
};

}  // namespace chaos
