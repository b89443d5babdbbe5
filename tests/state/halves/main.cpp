// state-halves STORY [VARIANT] runs a resumable phase after the program has done something else.
// Rank 0 prints the result, and how many slices of that phase the last attempt has made.
//
// The last rank dies after a third of the slices, and in the next generation after two thirds, as
// far as LOSSES says. With DOOMED, the survivors then die too. With TWO_JOBS, each tells the story.
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <new>
#include <optional>
#include <string>
#include <vector>

#include "../../support/call_closure.hpp"
#include "relay/relay.hpp"

namespace {

using relay::Phase;
using relay::Status;
using Word = std::uint64_t;
using Map = relay::HashMap<Word, Word>;

constexpr Word slices = 60;
constexpr Word keys = 100;

Word number_in(const char* variable) {
  const char* const text = std::getenv(variable);
  return text == nullptr ? 0 : std::stoul(text);
}

struct Failed {};

void require(Status status) {
  if (status == Status::failed) throw Failed{};
}

/// Errors are planted in what a State does with it.
struct FlawedMap : Map {
  using Map::kept_part;
  using Map::Map;
};

class Attempt {
 public:
  Attempt(const relay::Job& job, relay::Checkpoints& checkpoints, std::string variant)
      : job_(job), checkpoints_(checkpoints), variant_(std::move(variant)) {}

  /// The slices go by what phase 0 has left in the containers that they update.
  void read() {
    Map counts{updates_};
    relay::Lists<Word> lists{updates_, 2};
    const auto& part = counts.local();
    relay::State state{checkpoints_, updates_};
    require(state.run(1, [&](Word /*phase*/) {
      for (Word key = job_.rank(); key < 100 * keys; key += job_.size()) {
        counts.add(key, 3);
        lists.append(key % 2, key);
      }
    }));
    const Word mean = total(part) / keys / 100;
    // Few keys make pieces of changes, and many make whole ones.
    const Word touched = variant_ == "few" ? keys : 100 * keys;
    resume(state, 1, [&](Word slice) {
      for (Word key = 0; key < touched; ++key) counts.add(key, mean);
      lists.append(0, slice);
    });
    Word elements = 0;
    lists.local().for_each([&](Word, const std::vector<Word>& list) { elements += list.size(); });
    report(total(part) + sum(elements));
  }

  void salt() {
    Map counts{updates_};
    Word salt = 0;
    relay::State state{checkpoints_, updates_, salt};
    require(state.restore());
    if (salt == 0) salt = (variant_ == "same" ? 1 : 1 + job_.generation()) * keys;
    const auto make = [&](Word slice, auto update) {
      pass(slice);
      for (Word key = 0; key < keys; ++key) update(key + salt, 1);
    };
    require(state.run_resumable(counts, Phase{0}, slices, call_closure, make));
    report(sum(counts.local().size()));
  }

  void count_of_slices_by_size() {
    relay::Array<Word> seen{updates_, 1};
    relay::State state{checkpoints_, updates_};
    const Word count = slices + job_.size();
    const auto make = [&](Word slice) {
      pass(slice);
      for (Word key = slice; key < 10 * keys; key += count) seen.add(0, key);
    };
    require(state.run_resumable(Phase{0}, count, call_closure, make));
    report(total(seen.local()));
  }

  /// The variant says where the slices send, and with "by-size" that they depend on the job's size.
  void witnessed() {
    relay::Array<Word> array{updates_, 50 * slices};
    Map counts{updates_};
    relay::HashMap<Word, Word, relay::Combining<relay::Add>> combined{updates_,
                                                                      {.name = "combined"}};
    relay::Mailbox<Word> mail{updates_, [&](Word key, relay::Rank) { counts.add(key, 1); }};
    relay::State state{checkpoints_, updates_};
    const Word shift = variant_.ends_with("by-size") ? job_.size() * 500 : 0;
    resume(state, 0, [&](Word slice) {
      relay::ThreadHandle handle{counts};
      for (Word place = 0; place < 50; ++place) {
        const Word key = (slice * 50 + place + shift) % (50 * slices);
        if (variant_.starts_with("array")) array.add(key, 1);
        if (variant_.starts_with("map")) counts.add(key, 1);
        if (variant_.starts_with("combined")) combined.add(key, 1);
        if (variant_.starts_with("mail")) mail.send(counts.owner(key), key);
        if (variant_.starts_with("handle")) place == 0 ? counts.add(key, 1) : handle.add(key, 1);
      }
    });
    Word once = 0;
    const auto count = [&](Word /*key*/, Word value) { once += value == 1 ? 1 : 0; };
    array.local().for_each(count);
    counts.local().for_each(count);
    combined.local().for_each(count);
    report(sum(once));
  }

  /// The same for slices that wait for an answer, or send through a combiner.
  void witnessed_in_turns() {
    Map counts{updates_};
    relay::Combiner<Word, Word> own{updates_, [&](Word key, Word sum) { counts.add(key, sum); }};
    bool is_answered = true;
    relay::Mailbox<char> answers{updates_, [&](char, relay::Rank) { is_answered = true; }};
    relay::Mailbox<int> questions{updates_, [&](int, relay::Rank from) { answers.send(from, 0); }};
    relay::State state{checkpoints_, updates_};
    const Word shift = variant_.ends_with("by-size") ? job_.size() * 500 : 0;
    resume(state, 0, [&](Word slice) {
      is_answered = variant_ != "asked";
      if (!is_answered) questions.send(0, 0);
      while (!is_answered && !updates_.failure()) updates_.serve();
      for (Word key = slice * 50 + shift; key < slice * 50 + shift + 50; ++key) {
        if (!own.absorb(key, 1)) counts.add(key, 1);
      }
    });
    report(total(counts.local()));
  }

  /// Updates of a thread handle pass the witness, into containers that the commit has no start of.
  void witnessed_later() {
    relay::State state{checkpoints_, updates_};
    require(state.restore());
    relay::Array<Word> array{updates_, 1};
    Map counts{updates_};
    if (job_.rank() == 0) counts.add(7, 1000);
    require(state.keep_new_containers());
    const Word shift = variant_ == "by-size" ? job_.size() : 0;
    resume(state, 0, [&](Word slice) {
      counts.add(slice + shift, 1);
      relay::ThreadHandle{array}.add(0, 1);
    });
    report(total(array.local()) + total(counts.local()));
  }

  /// One later container is read and destroyed before the call, and the next is made.
  void stages() {
    relay::State state{checkpoints_, updates_};
    require(state.restore());
    std::optional<Map> first{std::in_place, updates_};
    require(state.keep_new_containers());
    require(state.run(1, [&](Word /*phase*/) {
      if (job_.rank() == 0) first->add(7, 1000);
    }));
    const Word amount = total(first->local());
    first.reset();
    relay::Array<Word> second{updates_, keys};
    require(state.keep_new_containers());
    const Word before = total(second.local());
    resume(state, 1, [&](Word slice) { second.add(slice, amount + before); });
    report(total(second.local()));
  }

  void emptied() {
    relay::HashMap<Word, Word, relay::Erasable<relay::Add>> left{updates_};
    relay::State state{checkpoints_, updates_};
    require(state.run(1, [&](Word /*phase*/) { left.add(0, 1); }));
    const Word before = sum(left.local().size());
    resume(state, 1, [&](Word slice) {
      if (slice == 0) left.erase(0);
    });
    report(10 * before + sum(left.local().size()));
  }

  /// Another container is zeroed before each call, or it or a value is changed after it.
  void beside() {
    Map counts{updates_};
    relay::Array<Word> other{updates_, 1};
    Word turns = 0;
    relay::State state{checkpoints_, updates_, turns};
    require(state.restore());
    const Word struck = variant_ == "before" ? 0 : 1;
    while (state.phase() < 2) {
      if (variant_ == "before") other.local().fill([](Word /*index*/) { return 0; });
      const auto make = [&, phase = state.phase()](Word slice, auto update) {
        if (phase == struck) pass(slice);
        update(slice, 1);
        other.add(0, 1);
      };
      require(state.run_resumable(counts, Phase{state.phase()}, slices, call_closure, make));
      if (variant_ == "after") other.add(0, 1);
      if (variant_ == "value-after") ++turns;
    }
    report(total(other.local()));
  }

  /// What comes before the call of phase 0 is done again by a retry at phase 1.
  void repeated() {
    Map counts{updates_};
    relay::Array<Word> other{updates_, 1};
    Word attempts = 0;
    relay::State state{checkpoints_, updates_, attempts};
    require(state.restore());
    if (job_.rank() == 0) other.add(0, 10);
    ++attempts;
    const auto make = [&](Word slice, auto update) {
      if (state.phase() == 1) pass(slice);
      update(slice, 1);
    };
    if (variant_ == "until") {
      const auto make_round = [&](Word /*phase*/, Word slice, auto update) { make(slice, update); };
      require(state.run_resumable(counts, relay::Until{2}, slices, call_closure, make_round));
    } else {
      for (const Word phase : {0, 1})
        require(state.run_resumable(counts, Phase{phase}, slices, call_closure, make));
    }
    report(total(other.local()) + attempts);
  }

  /// The same between a resumable call and a plain loop, whose values are left alone.
  void between() {
    relay::Array<Word> counts{updates_, 1};
    Map setting{updates_};
    int size = 0;
    relay::State state{checkpoints_, updates_, size};
    if (variant_ == "adapted") {
      require(state.restore());
      setting.local().clear();
      require(all_.barrier());
      setting.add(0, 1);
      require(state.run(1, [&](Word) { counts.add(0, job_.rank() == 0 ? slices : 0); }));
    } else {
      require(state.run_resumable(
          Phase{0}, slices, [](Word, auto& all) { all.add(0, 1); }, counts));
    }
    counts.local().for_each([](Word /*index*/, Word& count) { count *= 2; });
    size = job_.size();
    require(state.run(3, [&](Word phase) {
      if (phase == 2) pass(slices);
    }));
    if (variant_ == "adapted") size = static_cast<int>(total(setting.local()));
    report(total(counts.local()) + (size == job_.size() ? 1 : 0));
  }

  void struck_off() {
    relay::State state{checkpoints_, updates_};
    require(state.restore());
    relay::HashSet<Word> suspects{updates_};
    suspects.insert(7);
    require(state.keep_new_containers());
    resume(state, 0, [&](Word slice) {
      if (slice == 0) suspects.erase(7);
    });
    report(sum(suspects.local().size()));
  }

  void sets() {
    relay::DisjointSets sets{updates_, 2 * slices + 1};
    relay::State state{checkpoints_, updates_};
    require(state.restore());
    require(sets.finish());
    const auto make = [&](Word phase, Word slice) {
      if (phase == 1) pass(slice);
      sets.join(2 * slices - phase * slices - slice, 2 * slices - phase * slices - slice - 1);
    };
    require(state.run_resumable(relay::Until{2}, slices, call_closure, make));
    require(sets.finish());
    report(total(sets.local()));
  }

  /// Each key comes twice, and the marks of the first time are on the heap.
  void filter() {
    struct Block {
      std::vector<char> marks = std::vector<char>(slices);
    };
    const auto ignore = [](Block& /*block*/, const Word& /*argument*/) {};
    Map repeated{updates_};
    relay::Array<Block, decltype(ignore), Word> filter{updates_, 1, {.is_scratch = true}, ignore};
    relay::Mailbox<Word> mail{updates_, [&](const Word& key, relay::Rank /*from*/) {
                                if (filter.local().find(0)->marks[key]++ > 0) repeated.add(key, 1);
                              }};
    relay::State state{checkpoints_, updates_};
    resume(state, 0, [&](Word slice) { mail.send(filter.owner(0), slice % (slices / 2)); });
    report(total(repeated.local()));
  }

  /// Two rounds, or another end to a job that was killed in the second.
  void rounds() {
    relay::Array<Word> counts{updates_, keys};
    const auto make = [&](Word phase, Word slice) {
      if (phase == 1) pass(slice);
      counts.add(slice, 1);
    };
    relay::Gather gather{updates_, counts};
    std::optional<relay::State> state{std::in_place, checkpoints_, updates_};
    require(state->restore());
    if (variant_ == "gather") {
      gather.ask(0);
      require(updates_.finish());
      return report(gather.take_answers().front());
    }
    if (variant_.starts_with("plain")) {
      if (variant_ == "plain") state.reset();
      for (Word slice = job_.rank(); slice < slices; slice += job_.size()) make(0, slice);
      require(state ? state->commit() : updates_.finish());
    } else {
      const relay::Until end{variant_ == "one" ? 1U : 2U};
      require(state->run_resumable(end, slices, call_closure, make));
    }
    report(total(counts.local()));
  }

  /// Its second commit changes nothing, and waits for the file VARIANT followed by the generation.
  void constant() {
    relay::Array<Word> table{updates_, 100 * keys};
    relay::State state{checkpoints_, updates_};
    require(state.run(2, [&](Word phase) {
      if (phase == 0) return table.local().fill([](Word index) { return index; });
      if (job_.rank() == 0) fmt::print("waiting\n");
      while (!std::filesystem::exists(variant_ + std::to_string(job_.generation())))
        ::usleep(10'000);
      pass(slices);
    }));
    report(total(table.local()));
  }

  /// The result is how many processes hold over twice the mean after the restore.
  void spread() {
    relay::Array<Word> table{updates_, 1000 * keys};
    table.local().fill([](Word index) { return index * index * 0x9e3779b97f4a7c15; });
    relay::State state{checkpoints_, updates_};
    require(state.restore());
    const Word held = checkpoints_.held_bytes();
    const Word mean = sum(held) / job_.size();
    const Word excess = sum(held > 2 * mean ? 1 : 0);
    resume(state, 0, [&](Word slice) {
      const Word touched = variant_ == "few" ? 1 : 1000 * keys;
      for (Word key = 0; key < touched; ++key) table.add(key, (key * slice + 1) * 0x9e3779b97f);
    });
    const bool is_right =
        sum(job_.rank() == 0 ? *table.local().find(0) : 0) == slices * 0x9e3779b97f;
    report(excess + (is_right ? 0 : 100));
  }

  /// Rank 1 is refused memory in each commit of slices. The result includes the job's size.
  void cramped() {
    FlawedMap counts{updates_};
    relay::detail::KeptPart& kept = counts.kept_part();
    relay::State state{checkpoints_, updates_};
    kept.save = [&, save = kept.save](std::size_t shard, std::size_t shards, auto& bytes) {
      if (job_.rank() == 1 && made_ > 0 && made_ < slices / job_.size()) throw std::bad_alloc{};
      save(shard, shards, bytes);
    };
    resume(state, 0, [&](Word slice) { counts.add(slice, 1); });
    report(total(counts.local()) + job_.size());
  }

  void flaw() {
    FlawedMap counts{updates_};
    relay::detail::KeptPart& kept = counts.kept_part();
    if (variant_ == "dealing") kept.load = [](auto /*kind*/, auto /*dealt*/) {};
    if (variant_ == "comparing")
      kept.save_changes = [](auto& /*chain*/, auto /*shards*/) { return 0; };
    relay::State state{checkpoints_, updates_};
    resume(state, 0, [&](Word slice) {
      for (Word key = 0; key < keys; ++key) counts.add(key, variant_ == "dealing" ? slice : 1);
    });
    report(total(counts.local()));
  }

 private:
  void pass(Word slice) {
    ++made_;
    const auto generation = static_cast<Word>(job_.generation());
    const bool is_victim = job_.rank() + 1 == job_.size();
    if (is_victim && generation < number_in("LOSSES") && slice >= (generation + 1) * slices / 3)
      static_cast<void>(std::raise(SIGKILL));
  }

  void resume(relay::State& state, Word phase, const auto& make) {
    require(state.run_resumable(Phase{phase}, slices, call_closure, [&](Word slice) {
      pass(slice);
      make(slice);
    }));
  }

  Word sum(Word own) {
    const std::optional<Word> all = all_.all_reduce(own);
    if (!all) throw Failed{};
    return *all;
  }

  Word total(const auto& part) {
    Word own = 0;
    part.for_each([&](Word /*key*/, Word value) { own += value; });
    return sum(own);
  }

  void report(Word result) {
    const Word made = sum(made_);
    if (job_.rank() == 0) fmt::print("result {} made {}\n", result, made);
  }

  relay::Job job_;
  relay::Checkpoints& checkpoints_;
  std::string variant_;
  relay::Collectives all_{job_};
  relay::Updates updates_{job_};
  Word made_ = 0;
};

int run(relay::Job& job, relay::Checkpoints& checkpoints, const std::string& story,
        const std::string& variant) {
  const std::map<std::string, void (Attempt::*)()> stories{
      {"read", &Attempt::read},
      {"salt", &Attempt::salt},
      {"size", &Attempt::count_of_slices_by_size},
      {"stages", &Attempt::stages},
      {"emptied", &Attempt::emptied},
      {"beside", &Attempt::beside},
      {"sets", &Attempt::sets},
      {"filter", &Attempt::filter},
      {"rounds", &Attempt::rounds},
      {"flaw", &Attempt::flaw},
      {"between", &Attempt::between},
      {"struck-off", &Attempt::struck_off},
      {"witnessed", &Attempt::witnessed},
      {"witnessed-later", &Attempt::witnessed_later},
      {"cramped", &Attempt::cramped},
      {"in-turns", &Attempt::witnessed_in_turns},
      {"spread", &Attempt::spread},
      {"constant", &Attempt::constant},
      {"repeated", &Attempt::repeated}};
  const auto failure = job.run_with_recovery([&](relay::Job& survivors) {
    if (survivors.generation() > 0 && number_in("DOOMED") != 0)
      static_cast<void>(std::raise(SIGKILL));
    try {
      (Attempt{survivors, checkpoints, variant}.*stories.at(story))();
      return Status::done;
    } catch (const Failed&) {
      return Status::failed;
    }
  });
  if (failure) fmt::print("failed: {}\n", failure->message);
  return failure ? 1 : 0;
}

}  // namespace

int main(int argc, char** argv) {
  static_cast<void>(std::setvbuf(stdout, nullptr, _IOLBF, 0));
  try {
    const std::string variant = argc > 2 ? argv[2] : "";
    relay::Job job = relay::Job::join({.may_run_alone = true});
    relay::CheckpointOptions options;
    if (number_in("ENDLESS_INTERVAL") != 0)
      options.commit_interval = std::chrono::milliseconds::max();
    relay::Checkpoints checkpoints{options};
    if (number_in("TWO_JOBS") == 0) return run(job, checkpoints, argv[1], variant);
    relay::Job second = relay::Job::join({.may_run_alone = true});
    relay::Checkpoints of_second;
    return run(job, checkpoints, argv[1], variant) + run(second, of_second, argv[1], variant);
  } catch (const std::exception& error) {
    std::printf("threw: %s\n", error.what());
    return 2;
  }
}
