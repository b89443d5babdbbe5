// Faults that only a process can bring on itself, and the end of the run. They are ordered through
// files in the record's directory, so that a shell on any machine can order them:
//
//   finish        if it exists, the whole job ends after this epoch
//   release       if it exists, the idle children of --fork end. `relay run` fails if they stay
//   order.RANK    read and removed by that launch rank. It holds one of
//                   leave                   in good order, after this epoch
//                   compute SECONDS         without calling Relay
//                   crash MOMENT [SECONDS]  that long after it next comes to that moment
//                   stop MOMENT [SECONDS]   the same with SIGSTOP. Waking it is up to the caller
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "record/moment.hpp"
#include "record/recorder.hpp"

namespace chaos {

std::filesystem::path finish_file(const std::filesystem::path& directory);
std::filesystem::path release_file(const std::filesystem::path& directory);
std::filesystem::path order_file(const std::filesystem::path& directory, Rank launch_rank);

class Orders {
 public:
  Orders(std::filesystem::path directory, Rank launch_rank, Recorder& recorder);

  /// Looks for orders now and then, and may compute for a long time.
  void attend(Seconds time);
  void pass(Moment moment);

  bool is_to_finish() const { return is_to_finish_; }
  bool is_to_leave() const { return is_to_leave_; }

 private:
  struct Ambush {
    Moment moment;
    int signal;
    Seconds delay = 0;
  };

  void obey(std::istream& order);
  void compute(Seconds duration);
  void note_fault(std::string_view what, Seconds time);

  std::filesystem::path directory_;
  Rank launch_rank_;
  Recorder& recorder_;
  Seconds next_look_ = 0;

  bool is_to_finish_ = false;
  bool is_to_leave_ = false;
  std::optional<Ambush> ambush_;
};

}  // namespace chaos
