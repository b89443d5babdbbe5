// Kills this process, if it is its turn, at a chosen moment inside a step of the program.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "relay/job.hpp"

namespace client {

class Drill {
 public:
  /// One fault for each generation, as "STEP WHEN UNIT NUMBER...". The step is `restore`, `update`,
  /// `commit` or `resumable`. WHEN counts such steps of the generation: 1.5 is halfway through the
  /// second. The unit is `rank` or `node`, and its numbers are taken modulo how many there are.
  /// An interim, which still seats a victim of the generation before and so fails at once, gets
  /// none. Notes in the empty folder `notes` tell of those, to replacements too.
  Drill(std::vector<std::string> faults, std::filesystem::path notes)
      : faults_(std::move(faults)), notes_(std::move(notes)) {}

  void begin_generation(const relay::Job& job);
  /// A victim does not outlive its step, however fast that goes.
  relay::Status run_step(const std::string& step, const std::function<relay::Status()>& body);
  /// In a resumable step, WHEN goes by this and not by the clock. Past 0.9, a timer takes over.
  void note_progress(double share_of_updates);

 private:
  using Seconds = std::chrono::duration<double>;

  struct Fate {
    std::string note;
    std::string step{};
    double steps_left = 0;
  };

  /// The generation's place among those that are no interims, or nothing for an interim.
  std::optional<int> find_turn(const relay::Job& job) const;
  void leave_note(const std::string& name) const;

  std::vector<std::string> faults_;
  std::filesystem::path notes_;
  std::optional<Fate> fate_;
  bool was_restored_ = true;
  std::map<std::string, Seconds> last_durations_;
};

}  // namespace client
