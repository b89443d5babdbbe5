// Each mode prints a line "CONTAINER KEY VALUE" for every entry, or "threw: MESSAGE".
//
//   write DIRECTORY PHASES   A job fills containers, and then changes a little in each phase. It
//                            prints what they hold. COUNTS and EDGES give two of them other names.
//   read DIRECTORY           Reads the same, without a job.
//   words DIRECTORY ID [half] [trust]    Reads an array of 64-bit words.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <cstdio>
#include <cstdlib>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "relay/relay.hpp"

namespace saved {

using Word = std::uint64_t;
using Kmer = std::array<char, 5>;
enum class Strand : std::int8_t { forward = 1, reverse = -1 };

struct Edge {
  Strand strand;
  std::array<std::uint16_t, 2> to;
  double depth;
  RELAY_FIELDS(strand, to, depth)
};

namespace {

struct AddWord {
  void operator()(std::vector<std::string>& words, Word number) const {
    words.emplace_back(number % 4, 'w');
  }
};

std::string text_of(const auto& value) {
  return fmt::format("{}", value);
}
std::string text_of(const Kmer& kmer) {
  return {kmer.begin(), kmer.end()};
}
std::string text_of(const Edge& edge) {
  return fmt::format("{} {} {:.1f}", static_cast<int>(edge.strand), edge.to, edge.depth);
}
std::string text_of(const std::optional<int>& number) {
  return number ? text_of(*number) : "none";
}

auto printer_of(const char* container) {
  return [container](const auto& key, const auto&... value) {
    fmt::print("{} {}{}\n", container, text_of(key),
               (std::string{} + ... + (' ' + text_of(value))));
  };
}

std::string name_from(const char* variable, const char* usual) {
  const char* const name = std::getenv(variable);
  return name != nullptr ? name : usual;
}

Kmer kmer_of(Word key) {
  Kmer kmer;
  for (char& base : kmer) base = "ACGT"[std::exchange(key, key / 4) % 4];
  return kmer;
}

class Writer {
 public:
  explicit Writer(relay::Job& job) : job_(job) {}

  int run(const char* directory, Word phases) {
    relay::Checkpoints checkpoints{{.directory = directory, .name = name_from("WORK", "sample")}};
    relay::State state{checkpoints, updates_};
    if (state.run(phases, [&](Word phase) { change(phase); }) == relay::Status::failed) {
      fmt::print("threw: {}\n", job_.failure().value_or(relay::Failure{}).message);
      return 1;
    }
    counts_.local().for_each(printer_of("counts"));
    edges_.local().for_each(printer_of("edges"));
    seen_.local().for_each(printer_of("seen"));
    places_.local().for_each(printer_of("places"));
    depths_.local().for_each(printer_of("depths"));
    words_.local().for_each(printer_of("words"));
    weights_.local().for_each(printer_of("weights"));
    return updates_.finish() == relay::Status::failed ? 1 : 0;
  }

 private:
  static constexpr Word keys = 1000;

  /// Later phases come back to a few keys, so that some are erased and made again.
  void change(Word phase) {
    for (Word step = job_.rank(); step < (phase == 0 ? keys : 12); step += job_.size()) {
      const Word key = phase == 0 ? step : (phase + 3 * step) % 40 * 26;
      if (phase > 0 && (step + phase) % 3 == 0) {
        counts_.erase(key);
        seen_.erase(key);
        places_.erase(key);
        continue;
      }
      counts_.add(key, -static_cast<int>(key + phase));
      edges_.update(kmer_of(key), {key % 2 == 0 ? Strand::forward : Strand::reverse,
                                   {static_cast<std::uint16_t>(key), 7},
                                   0.5 * static_cast<double>(phase)});
      seen_.insert(key);
      for (Word count = 0; count <= key % 7; ++count) places_.append(key, phase + count);
      depths_.add(key % keys, phase + key);
      words_.update(key % keys, key + phase);
      weights_.update(key % 10, static_cast<int>(phase));
    }
  }

  relay::Job& job_;
  relay::Updates updates_{job_};
  relay::HashMap<Word, int, relay::Erasable<relay::Add>> counts_{
      updates_, {.name = name_from("COUNTS", "counts")}};
  relay::HashMap<Kmer, Edge, relay::Assign> edges_{updates_, {.name = name_from("EDGES", "edges")}};
  relay::HashSet<Word> seen_{updates_, {.name = "seen"}};
  relay::HashMap<Word, std::vector<std::uint32_t>, relay::Erasable<relay::Append>, std::uint32_t>
      places_{updates_, {.name = "places"}};
  relay::Array<Word> depths_{updates_, keys, {.keeps_owners = true}};
  relay::Array<std::vector<std::string>, AddWord, Word> words_{updates_, keys, {.name = "words"}};
  relay::Array<std::optional<int>, relay::Assign> weights_{updates_, 12, {.name = "weights"}};
  // Only its name tells it from the one above.
  relay::HashSet<Word> empty_{updates_, {.name = "empty"}};
};

void read_all(const relay::Results& results) {
  results.hash_map<Word, int>("counts").for_each(printer_of("counts"));
  results.hash_map<Kmer, Edge>("edges").for_each(printer_of("edges"));
  results.hash_set<Word>("seen").for_each(printer_of("seen"));
  results.hash_map<Word, std::vector<std::uint32_t>>("places").for_each(printer_of("places"));
  results.array<Word>(4).for_each(printer_of("depths"));
  results.array<std::vector<std::string>>("words").for_each(printer_of("words"));
  results.array<std::optional<int>>("weights").for_each(printer_of("weights"));
  results.hash_set<Word>("empty").for_each(printer_of("empty"));
}

int run(const std::vector<std::string>& words) {
  const auto has = [&](const char* word) { return std::ranges::count(words, word) > 0; };
  if (words.at(1) == "write") {
    relay::Job job = relay::Job::join();
    return Writer{job}.run(words.at(2).c_str(), std::stoul(words.at(3)));
  }
  const relay::Results results{
      words.at(2), {.allows_half_a_phase = has("half"), .trusts_old_types = has("trust")}};
  if (words[1] == "read") {
    read_all(results);
  } else {
    const std::string& id = words.at(3);
    results.array<Word>(std::isdigit(id.at(0)) != 0 ? relay::ContainerId{std::stoi(id)} : id)
        .for_each(printer_of("words"));
  }
  return 0;
}

}  // namespace
}  // namespace saved

int main(int argc, char** argv) {
  static_cast<void>(std::setvbuf(stdout, nullptr, _IOLBF, 0));
  try {
    return saved::run({argv, argv + argc});
  } catch (const std::exception& error) {
    std::printf("threw: %s\n", error.what());
    return 1;
  }
}
