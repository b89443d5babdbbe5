// Runs a random program on the updates layer, and compares what it computed with the serial model.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "random_program.hpp"
#include "relay/relay.hpp"

namespace cluster::random_program {

/// A mistake that rank 0 makes on purpose, with the first update that a combiner lets go of.
enum class PlantedError { none, loses_an_update, repeats_an_update };

class Run {
 public:
  Run(const relay::Job& job, const Program& program, PlantedError planted);

  /// Runs phases until the last, or until one fails. Returns what this process found wrong.
  std::vector<std::string> run();

 private:
  /// What a mailbox carries. The program and the handlers of a process number theirs apart, since a
  /// handler may send while a call of the program's is waiting.
  struct Letter {
    Word key;
    Word amount;
    Word stream;
    Word number;
  };
  using Numbers = std::array<std::vector<Word>, 2>;

  struct CountedAdd {
    void operator()(Word& sum, Word amount) const;
    Run* run;
  };

  /// A stage of the program, made of Relay's parts.
  struct Part {
    /// Owns the container or the combiner.
    std::function<void(Word key, Word amount)> feed;
    /// Both are empty for a combiner.
    std::function<relay::Rank(Word key)> owner;
    std::function<void(const std::function<void(Word key, Word total)>&)> for_each;
    // Of a mailbox.
    std::unordered_map<Word, Word> handled;
    Numbers sent;
    Numbers received;
  };

  void make_part(std::size_t stage);
  template <typename Container>
  void adopt(std::size_t stage, std::shared_ptr<Container> container);
  void make_mailbox(std::size_t stage, const relay::UpdateOptions& options);
  void make_combiner(std::size_t stage);

  void feed(const Update& update) { parts_[update.stage].feed(update.key, update.amount); }
  void handle(std::size_t stage, const Letter& letter, relay::Rank from);
  void count_call();

  relay::Status run_phase(int phase);
  void check_failure(int phase);
  void check_totals(const Totals& totals);
  void check_answers(const Totals& before, const Totals& after);

  const Program& program_;
  const relay::Rank rank_;
  const Word ranks_;
  PlantedError planted_;
  const Feed feed_ = std::bind_front(&Run::feed, this);

  relay::Updates updates_;
  std::vector<Part> parts_;
  /// Of the first array.
  std::optional<relay::Gather<relay::ArrayPart<Word>>> gather_;
  std::vector<Word> asked_;

  std::optional<Word> calls_until_mishap_;
  bool has_thrown_ = false;
  bool is_in_handler_ = false;
  std::vector<std::string> findings_;
};

}  // namespace cluster::random_program
