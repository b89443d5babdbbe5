// Commits disjoint sets with and without names and labels, and an array with what they show.
//
//   sets write DIRECTORY PHASES LABEL   joins members by twos, then by fours, and so on
//   sets read DIRECTORY                 prints each container that opens, or why it does not
#include <cstdint>
#include <cstdio>
#include <map>
#include <string>
#include <vector>

#include "relay/relay.hpp"
#include "relay/results.hpp"

namespace {

using Word = std::uint64_t;

constexpr Word members = 8;

int write(const std::string& directory, Word phases, Word label) {
  const auto job = relay::Job::join();
  relay::Checkpoints checkpoints{{.directory = directory}};
  relay::Updates updates{job};
  relay::DisjointSets named{updates, members, {.name = "named"}};
  relay::DisjointSets unnamed{updates, members};
  relay::DisjointSets labelled{updates, members, {.conveyor = {.label = label}}};
  relay::DisjointSets both{updates, members, {.conveyor = {.label = label}, .name = "both"}};
  relay::Array<Word> copy{updates, members, {.conveyor = {.label = label}, .name = "copy"}};
  relay::State state{checkpoints, updates};
  const auto join = [&](Word phase) {
    for (Word member = 0; member < members; member += Word{2} << phase) {
      for (auto* const sets : {&named, &unnamed, &labelled, &both})
        sets->join(member, member + (Word{1} << phase));
    }
    if (both.finish() == relay::Status::failed) return;
    copy.local().fill([&](Word member) { return *both.local().find(member); });
  };
  return state.run(phases, join) == relay::Status::done ? 0 : 1;
}

int read(const std::string& directory) {
  const relay::Results results{directory};
  for (const relay::ContainerInfo& container : results.containers()) {
    try {
      std::map<Word, Word> values;
      results.array<Word>(static_cast<int>(container.number)).for_each([&](Word index, Word value) {
        values[index] = value;
      });
      for (const auto& [index, value] : values) std::printf("%s", std::to_string(value).c_str());
      std::printf("\n");
    } catch (const relay::MisuseError& error) {
      std::printf("%s\n", error.what());
    }
  }
  return 0;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<std::string> words{argv, argv + argc};
  if (words.at(1) == "read") return read(words.at(2));
  return write(words.at(2), std::stoull(words.at(3)), std::stoull(words.at(4)));
} catch (const std::exception& error) {
  std::printf("threw: %s\n", error.what());
  return 1;
}
