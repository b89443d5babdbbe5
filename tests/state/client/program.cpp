#include "program.hpp"

#include <algorithm>
#include <map>
#include <unordered_map>
#include <vector>

#include "../../support/call_closure.hpp"

namespace client {
namespace {

constexpr std::uint64_t slices = 97;
constexpr std::uint64_t slice_updates = 300;
constexpr std::uint64_t array_size = 100'003;

enum Turn { of_lists, of_sums, of_counts, turns };

/// An update's number has its phase, its slice and its place in that, from the top down.
void for_each_update(std::uint64_t phase, std::uint64_t slice, auto visit) {
  for (std::uint64_t place = 0; place < slice_updates; ++place) {
    const std::uint64_t number = (phase * slices + slice) * slice_updates + place;
    const std::uint64_t mixed = (number + 1) * 0x9e3779b97f4a7c15;
    visit(number, (mixed ^ (mixed >> 29)) * 0xbf58476d1ce4e5b9 >> 16);
  }
}

std::uint64_t first_value(std::uint64_t index) {
  return 3 * index + 1;
}

std::uint64_t count_key(std::uint64_t random) {
  return random % 3 == 0 ? 0 : random % 50'000;
}

/// Lists of very different lengths.
std::uint32_t list_key(std::uint64_t random) {
  return static_cast<std::uint32_t>(random % (1 + random / 7 % 200));
}

char letter_of(std::uint64_t phase) {
  return static_cast<char>('a' + phase % 26);
}

struct SerialAnswer {
  SerialAnswer(std::uint64_t phases, bool takes_turns) {
    for (std::uint64_t index = 0; index < array_size; ++index) sums[index] = first_value(index);
    for (std::uint64_t phase = 0; phase < phases; ++phase) {
      const auto has_turn = [&](std::uint64_t turn) {
        return !takes_turns || phase % turns == turn;
      };
      diary += letter_of(phase);
      for (std::uint64_t slice = 0; slice < slices; ++slice) {
        for_each_update(phase, slice, [&](std::uint64_t number, std::uint64_t random) {
          if (has_turn(of_sums)) sums[random % array_size] += random;
          if (has_turn(of_counts)) ++counts[count_key(random)];
          if (has_turn(of_lists)) lists[list_key(random)].push_back(number);
        });
      }
    }
  }

  std::vector<std::uint64_t> sums = std::vector<std::uint64_t>(array_size);
  std::unordered_map<std::uint64_t, std::uint64_t> counts;
  std::map<std::uint32_t, std::vector<std::uint64_t>> lists;
  std::string diary;
};

/// The slices of one phase may come in any order, but phases and a slice's updates may not.
bool is_same_list(std::vector<std::uint64_t> got, const std::vector<std::uint64_t>& expected) {
  const auto phase_of = [](std::uint64_t number) { return number / slice_updates / slices; };
  if (!std::ranges::is_sorted(got, {}, phase_of)) return false;
  std::ranges::stable_sort(got, {}, [](std::uint64_t number) { return number / slice_updates; });
  return got == expected;
}

bool has_its_part_of(const auto& expected, const auto& map, relay::Rank rank, auto is_same) {
  std::size_t owned = 0;
  for (const auto& [key, value] : expected) {
    if (map.owner(key) != rank) continue;
    ++owned;
    const auto* const found = map.local().find(key);
    if (found == nullptr || !is_same(*found, value)) return false;
  }
  return owned == map.local().size();
}

}  // namespace

Program::Program(relay::Updates& phases, bool in_turn)
    : updates(phases),
      job(updates.job()),
      takes_turns(in_turn),
      sums(updates, array_size),
      counts(updates),
      lists(updates) {
  sums.local().fill(first_value);
}

void Program::update(std::uint64_t phase) {
  diary += letter_of(phase);
  for (std::uint64_t slice = job.rank(); slice < slices; slice += job.size()) {
    for_each_update(phase, slice, [&](std::uint64_t number, std::uint64_t random) {
      sums.add(random % array_size, random);
      counts.add(count_key(random), 1);
      lists.append(list_key(random), number);
    });
  }
}

relay::Status Program::run_resumable(std::uint64_t phase, relay::State& state,
                                     const std::function<bool()>& before_update) {
  diary += letter_of(phase);
  const auto feed = [&](auto& container, auto update_of) {
    return state.run_resumable(container, relay::Until{phase + 1}, slices, call_closure,
                               [&](auto /*round*/, std::uint64_t slice, auto update) {
                                 for_each_update(phase, slice,
                                                 [&](std::uint64_t number, std::uint64_t random) {
                                                   if (before_update())
                                                     std::apply(update, update_of(number, random));
                                                 });
                               });
  };
  using Word = std::uint64_t;
  if (phase % turns == of_sums) {
    return feed(sums, [](Word, Word random) { return std::pair{random % array_size, random}; });
  }
  if (phase % turns == of_counts) {
    return feed(counts, [](Word, Word random) { return std::pair{count_key(random), Word{1}}; });
  }
  return feed(lists, [](Word number, Word random) { return std::pair{list_key(random), number}; });
}

std::uint64_t Program::updates_per_phase() {
  return slices * slice_updates;
}

std::string Program::find_error(std::uint64_t phases) const {
  const SerialAnswer answer{phases, takes_turns};
  std::string error;
  sums.local().for_each([&](std::uint64_t index, std::uint64_t sum) {
    if (sum != answer.sums[index]) error = "sums ";
  });
  if (!has_its_part_of(answer.counts, counts, job.rank(), std::equal_to{})) error += "counts ";
  if (!has_its_part_of(answer.lists, lists, job.rank(), is_same_list)) error += "lists ";
  if (diary != answer.diary) error += "diary ";
  return error;
}

}  // namespace client
