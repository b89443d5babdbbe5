// Where in its program a process is, as far as its calls of run_with_recovery() show that.
//
// A newcomer starts at the top of `main`, and conveyors pair up by their order. So it would add an
// earlier phase to the others' present one, unless its program skips to their call. See
// journal/2701-a-newcomers-place.md.
#pragma once

#include <cstdint>
#include <set>
#include <string_view>
#include <vector>

namespace relay {

class ProgramPlace {
 public:
  /// Stands for a call by where it is written.
  using Site = std::uint64_t;
  static constexpr Site anywhere = 0;

  /// In the failure that a newcomer in another place causes.
  static constexpr std::string_view words_for_a_stray =
      "is not in the call of run_with_recovery() that the job is in";

  /// For the outermost call.
  void begin_call(std::string_view site);
  void end_call();
  /// A newcomer's own restore then shows whether it is in the right place.
  void note_restore() { has_restored_ = true; }
  void note_stray() { has_met_stray_ = true; }

  /// Where a newcomer must be at its first conveyor.
  Site demand() const { return follows_work_ && !has_restored_ ? site_ : anywhere; }
  /// No newcomer can be there, or the last has shown that the program does not skip.
  bool is_beyond_newcomers() const {
    return demand() != anywhere && (is_repeated_ || has_met_stray_);
  }

  /// For a catch-up, with the demands of the others, which may be in several calls.
  void hear(const std::vector<Site>& demands) {
    demands_of_others_ = has_worked_ ? std::vector<Site>{} : demands;
  }
  /// For one of the program's. Returns false if it is a newcomer's first, and in another place.
  bool note_conveyor();

  /// Its conveyor is not the program's.
  bool is_in_hand_over = false;

 private:
  std::set<Site> earlier_sites_;
  Site site_ = anywhere;
  std::vector<Site> demands_of_others_;
  bool has_worked_ = false;
  bool follows_work_ = false;
  bool is_repeated_ = false;
  bool has_restored_ = false;
  bool has_met_stray_ = false;
};

}  // namespace relay
