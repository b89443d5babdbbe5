// Wrote the directories beside it, and checks every entry that it restores. It must go on building
// with the release of each format, as README.md says.
//
// Arguments: DIRECTORY END [doomed|struck|reordered]. It runs phases up to END. With `doomed`, the
// last of them loses a process, and all are killed once half of it has been saved. With `struck`,
// the rest go on. With `reordered`, slices give their keys backwards. Variables: TRUST_OLD_STRUCTS,
// and SUBFOLDER, which also gives a name.
#include <algorithm>
#include <array>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "../../support/call_closure.hpp"
#include "relay/relay.hpp"

// What a program changes when it moves to format 3: lists of fields, and labels for like arrays.
#ifdef RELAY_FIELDS
#define HAS_FORMAT_3 1
#else
#define HAS_FORMAT_3 0
#define RELAY_FIELDS(...)
#endif

namespace formats {

struct Place {
  std::uint32_t contig;
  std::uint32_t offset;
  RELAY_FIELDS(contig, offset)
};

struct Edge {
  unsigned kind : 3;
  unsigned length : 13;
  std::optional<int> weight;
  double depth;
  RELAY_FIELDS(kind, length, weight, depth)
};

class Sample {
 public:
  Sample() = default;
  Sample(char letter, float score) : letter_(letter), score_(score) {}
  bool operator==(const Sample&) const = default;

 private:
  char letter_ = 0;
  float score_ = 0;
  RELAY_FIELDS(letter_, score_)
};

union Either {
  std::uint32_t whole;
  float real;
};

}  // namespace formats

#if HAS_FORMAT_3
template <>
inline constexpr int relay::layout_version<formats::Either> = 1;
#endif

namespace formats {
namespace {

using relay::Status;
using Word = std::uint64_t;

constexpr std::uint32_t keys = 60;
constexpr Word slices = 9;

void die() {
  static_cast<void>(std::raise(SIGKILL));
}

struct Grow {
  void operator()(Edge& edge, const Sample& /*sample*/) const {
    edge.kind = 5;
    ++edge.length;
    edge.weight = edge.weight.value_or(0) - 1;
    edge.depth += 0.5;
  }
  void operator()(Either& either, std::uint32_t amount) const { either.whole += amount; }
};

class Program {
 public:
  Program(relay::Job& job, relay::Checkpoints& checkpoints)
      : job_(job), state_(checkpoints, updates_, place_, text_) {}

  Status run(Word end, std::string_view mode) {
    const bool is_doomed = mode == "doomed";
    const bool has_loss = is_doomed || (mode == "struck" && job_.generation() == 0);
    if (state_.restore() == Status::failed) return Status::failed;
    if (is_doomed && job_.generation() > 0) die();
    if (job_.rank() == 0) std::printf("restored %d\n", static_cast<int>(state_.phase()));
    while (state_.phase() < end) {
      const Word phase = state_.phase();
      const Status status = phase % 2 == 0
                                ? add_to_all()
                                : add_edges(has_loss && phase + 1 == end, mode == "reordered");
      if (status == Status::failed) return status;
    }
    check(/*even=*/(state_.phase() + 1) / 2, /*odd=*/state_.phase() / 2);
    return updates_.finish();
  }

 private:
  Status add_to_all() {
    ++place_.offset;
    text_ += "ab";
    for (std::uint32_t key = job_.rank(); key < keys; key += job_.size()) {
      first_.add(key, key);
      second_.add(key, 1000 + key);
      samples_.append(key, {'s', static_cast<float>(key)});
      eithers_.update(key, key);
    }
    return state_.commit();
  }

  Status add_edges(bool is_doomed, bool is_reordered) {
    return state_.run_resumable(
        edges_, relay::Phase{state_.phase()}, slices, call_closure, [&](Word slice, auto update) {
          if (is_doomed && slice >= 3 && job_.rank() == 1) die();
          for (std::uint32_t key = 0; key < keys; ++key) {
            update(Place{7, is_reordered ? keys - 1 - key : key}, Sample{'e', 1});
          }
        });
  }

  /// Prints how many entries are right here, and each that is wrong.
  void check(Word even, Word odd) const {
    int right = 0;
    const auto expect = [&](bool is_right, const char* what) {
      right += is_right ? 1 : 0;
      if (!is_right) std::printf("wrong %s\n", what);
    };
    first_.local().for_each([&](Word key, Word sum) { expect(sum == even * key, "first"); });
    second_.local().for_each(
        [&](Word key, Word sum) { expect(sum == even * (1000 + key), "second"); });
    eithers_.local().for_each(
        [&](Word key, const Either& either) { expect(either.whole == even * key, "either"); });
    samples_.local().for_each([&](Word key, const std::vector<Sample>& list) {
      expect(list == std::vector<Sample>(even, {'s', static_cast<float>(key)}), "samples");
    });
    const auto count = static_cast<int>(odd * slices);
    edges_.local().for_each([&](const Place& place, const Edge& edge) {
      expect(place.contig == 7 && edge.kind == 5 && edge.length == count && edge.weight == -count &&
                 edge.depth == count * 0.5,
             "edge");
    });
    if (place_.offset != even || text_.size() != 2 * even) std::puts("wrong values");
    std::printf("right %d\n", right);
  }

  relay::Job& job_;
  relay::Updates updates_{job_};
  relay::Array<Word> first_{updates_, keys};
  relay::Array<Word> second_{updates_, keys, {.conveyor = {.label = HAS_FORMAT_3}}};
  relay::Array<Either, Grow, std::uint32_t> eithers_{updates_, keys};
  relay::KeyedLists<Word, Sample> samples_{updates_};
  relay::HashMap<Place, Edge, Grow, Sample> edges_{updates_};
  Place place_{};
  std::string text_;
  relay::State state_;
};

/// It is a template, since earlier releases lack these options.
auto with_later_options(auto options) {
  if constexpr (requires { options.trusts_old_structs; }) {
    options.trusts_old_structs = std::getenv("TRUST_OLD_STRUCTS") != nullptr;
    if (const char* const subfolder = std::getenv("SUBFOLDER")) {
      options.name = "stage";
      options.subfolder = subfolder;
    }
  }
  return options;
}

}  // namespace
}  // namespace formats

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  static_cast<void>(std::setvbuf(stdout, nullptr, _IOLBF, 0));
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints{
      formats::with_later_options(relay::CheckpointOptions{.directory = argv[1]})};
  const auto failure = job.run_with_recovery([&](relay::Job& survivors) {
    return formats::Program{survivors, checkpoints}.run(std::stoul(argv[2]),
                                                        argc > 3 ? argv[3] : "");
  });
  if (failure) std::printf("failed: %s\n", failure->message.c_str());
  return failure ? 1 : 0;
}
