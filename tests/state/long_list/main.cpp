// state-long-list PHASES FIRST LATER KEYS appends FIRST elements in the first phase, and LATER in
// each other. Most go to one list, some to a second that becomes long later, and the rest to KEYS.
// After each restore and each commit, it compares all lists with a model. Each line is JSON.
//
// With KILL_EVERY, a process dies halfway through every such phase: by turns the owner of the
// longest list, and another. Other variables: DIRECTORY, CODED (every piece gets parity),
// UNPACK_IN (a phase) and NO_LOG.
#include <fmt/format.h>
#include <sys/resource.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <optional>
#include <span>
#include <string>

#include "record/item.hpp"
#include "relay/relay.hpp"

namespace {

using relay::Status;
using Word = std::uint64_t;
using Lists = relay::KeyedLists<Word, Word>;

std::optional<Word> number_in(const char* variable) {
  const char* const value = std::getenv(variable);
  return value != nullptr ? std::optional<Word>{std::stoull(value)} : std::nullopt;
}

/// Elements are numbered through all phases, and one process sends all those of a stream.
struct Model {
  static constexpr Word streams = 12;

  Word phases;
  Word first;
  Word later;
  Word keys;

  Word start_of(Word phase) const { return phase == 0 ? 0 : first + (phase - 1) * later; }
  Word phase_of(Word element) const { return element < first ? 0 : 1 + (element - first) / later; }
  Word key_of(Word element) const {
    const Word drawn = chaos::mix(element);
    if (drawn % 16 > 1) return 0;
    return drawn % 16 == 1 ? 1 : drawn / 16 % keys;
  }

  bool is_in_order(Word key, std::span<const Word> list, Word end) const {
    std::array<Word, streams> least{};
    Word start = 0;
    for (const Word element : list) {
      if (element < std::max(start, least[element % streams]) || element >= end) return false;
      if (key_of(element) != key) return false;
      least[element % streams] = element + 1;
      start = start_of(phase_of(element));
    }
    return true;
  }

  bool is_as_after(Word done, const Lists& lists, relay::Rank self) const {
    Word missing = 0;
    for (Word element = 0; element < start_of(done); ++element)
      missing += lists.owner(key_of(element)) == self ? 1 : 0;
    bool is_right = true;
    lists.local().for_each_list([&](Word key, std::span<const Word> list) {
      is_right = is_right && lists.owner(key) == self && is_in_order(key, list, start_of(done)) &&
                 std::ranges::equal(list, lists.local().list(key));
      missing -= list.size();
    });
    return is_right && missing == 0;
  }
};

bool dies_in(Word phase, const relay::Job& job, const Lists& lists) {
  const std::optional<Word> every = number_in("KILL_EVERY");
  if (!every || phase != (job.generation() + 1) * *every) return false;
  return job.rank() ==
         (lists.owner(0) + static_cast<relay::Rank>(job.generation() % 2)) % job.size();
}

void append_phase(const Model& model, Word phase, const relay::Job& job, Lists& lists) {
  const Word start = model.start_of(phase);
  const Word end = model.start_of(phase + 1);
  for (Word element = start; element < end; ++element) {
    if (element == (start + end) / 2 && dies_in(phase, job, lists))
      static_cast<void>(std::raise(SIGKILL));
    if (std::cmp_equal(element % Model::streams % job.size(), job.rank()))
      lists.append(model.key_of(element), element);
  }
}

Status attempt(const Model& model, relay::Job& job, relay::Checkpoints& checkpoints) {
  relay::Updates updates{job};
  relay::UpdateOptions options;
  if (number_in("NO_LOG")) options.buffer_bytes = 0;
  Lists lists{updates, options};
  relay::State state{checkpoints, updates};
  const auto report = [&](const char* event) {
    const bool is_right = model.is_as_after(state.phase(), lists, job.rank());
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    fmt::print(R"({{"{}": {}, "is_right": {}, "held_bytes": {}, "peak_bytes": {}}})"
               "\n",
               event, state.phase(), is_right, checkpoints.held_bytes(), usage.ru_maxrss * 1024);
  };
  if (state.restore() == Status::failed) return Status::failed;
  report("restored");
  while (state.phase() < model.phases) {
    if (number_in("UNPACK_IN") == state.phase()) static_cast<void>(lists.local().find(0));
    append_phase(model, state.phase(), job, lists);
    if (state.commit() == Status::failed) return Status::failed;
    report("committed");
  }
  return updates.finish();
}

}  // namespace

int main(int argc, char** argv) {
  static_cast<void>(std::setvbuf(stdout, nullptr, _IOLBF, 0));
  try {
    if (argc != 5) return 2;
    const Model model{std::stoull(argv[1]), std::stoull(argv[2]), std::stoull(argv[3]),
                      std::stoull(argv[4])};
    relay::CheckpointOptions options;
    if (const char* const directory = std::getenv("DIRECTORY")) options.directory = directory;
    if (number_in("CODED")) options.large_part_bytes = 0;
    relay::Checkpoints checkpoints{options};
    const auto failure = relay::Job::join().run_with_recovery(
        [&](relay::Job& job) { return attempt(model, job, checkpoints); });
    return failure ? 1 : 0;
  } catch (const std::exception& error) {
    static_cast<void>(std::fprintf(stderr, "threw: %s\n", error.what()));
    return 2;
  }
}
