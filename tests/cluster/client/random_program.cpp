#include "random_program.hpp"

#include <algorithm>
#include <initializer_list>
#include <random>

namespace cluster::random_program {
namespace {

class Dice {
 public:
  explicit Dice(std::initializer_list<Word> seeds) {
    std::seed_seq sequence(seeds);
    random_.seed(sequence);
  }

  Word below(Word end) { return random_() % end; }
  bool one_in(Word count) { return below(count) == 0; }
  Word among(std::initializer_list<Word> choices) { return choices.begin()[below(choices.size())]; }

 private:
  std::mt19937_64 random_;
};

bool passes_on(const Stage& stage) {
  return stage.kind >= Kind::mailbox;
}

std::vector<Stage> draw_stages(Dice& dice) {
  const Word container_count = 1 + dice.below(5);
  std::vector<Stage> stages;
  for (std::size_t tier = 0; tier < container_count; ++tier) {
    const auto any_kind = static_cast<Kind>(dice.below(static_cast<Word>(Kind::combiner)));
    const Kind kind = tier == 0 ? Kind::array : dice.one_in(4) ? Kind::mailbox : any_kind;
    stages.push_back({.kind = kind, .tier = tier, .has_tiny_buffers = !dice.one_in(4)});
  }
  for (Word left = dice.below(5); left > 0; --left) {
    const auto place = stages.begin() + 1 + static_cast<std::ptrdiff_t>(dice.below(stages.size()));
    const Word tier = dice.one_in(2) ? container_count - 1 : dice.below(container_count);
    stages.insert(place, {.kind = Kind::combiner, .tier = tier});
  }
  return stages;
}

void draw_edges(std::vector<Stage>& stages, Dice& dice) {
  for (Stage& stage : stages) {
    if (!passes_on(stage)) continue;
    // A combiner keeps no totals, so this edge is what shows its mistakes.
    if (stage.kind == Kind::combiner) stage.edges.push_back({.target = 0});
    for (Word left = dice.among({0, 1, 1, 1, 2, 2}); left > 0; --left) {
      std::size_t target = 0;
      do {
        target = dice.below(stages.size());
      } while (stages[target].tier > stage.tier);
      stage.edges.push_back({target, 1 + dice.below(3), dice.one_in(2)});
    }
  }
}

}  // namespace

Program::Program(Word seed, int ranks) : seed_(seed), ranks_(ranks) {
  Dice dice{seed};
  stages_ = draw_stages(dice);
  draw_edges(stages_, dice);
  has_little_overflow_memory_ = dice.one_in(10);
  if (dice.one_in(5)) {
    mishap_ = {static_cast<int>(dice.below(phase_count)), static_cast<int>(dice.below(ranks)),
               dice.below(dice.among({10, 1000, 10'000}))};
  }
}

void Program::make_updates(int phase, int rank, const Feed& feed) const {
  Dice dice{seed_, static_cast<Word>(phase), static_cast<Word>(rank)};
  for (Word bursts = dice.below(4); bursts > 0; --bursts) {
    const std::size_t first_stage = dice.below(stages_.size());
    const Word stage_count = dice.among({1, 1, 2, stages_.size()});
    // A long burst outlasts a combiner's stretch. The others end in a survey or in a watch.
    const bool is_long = dice.one_in(100);
    const Word length = is_long ? 300'000 : dice.below(dice.among({10, 1000, 3000, 10'000}));
    const Word level = is_long ? 0 : dice.below(level_count);
    const Word hot_keys = dice.among({1, 16, 300});
    const Word hot_percent = dice.among({0, 30, 100});
    const Word first_key = dice.below(keys_per_level);
    for (Word step = 0; step < length; ++step) {
      const Word offset = dice.below(dice.below(100) < hot_percent ? hot_keys : keys_per_level);
      feed({(first_stage + step % stage_count) % stages_.size(),
            level * keys_per_level + (first_key + offset) % keys_per_level, 1 + dice.below(9)});
    }
  }
}

void Program::pass_on(const Update& update, const Feed& feed) const {
  const Word level = update.key / keys_per_level;
  const Word index = update.key % keys_per_level;
  for (const Edge& edge : stages_[update.stage].edges) {
    if (level == 0 && passes_on(stages_[edge.target])) continue;
    const Word next_index = edge.converges ? index / 4 : (index * 2731 + 1) % keys_per_level;
    const Word next_level = std::max<Word>(level, 1) - 1;
    feed({edge.target, next_level * keys_per_level + next_index, update.amount * edge.factor});
  }
}

void Program::add_phase(int phase, Totals& totals) const {
  totals.resize(stages_.size());
  const Feed apply = [&](const Update& update) {
    totals[update.stage][update.key] += update.amount;
    pass_on(update, apply);
  };
  for (int rank = 0; rank < ranks_; ++rank) make_updates(phase, rank, apply);
}

}  // namespace cluster::random_program
