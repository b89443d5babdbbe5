// The calls of arrays, hash maps, sets, lists and gathers, also through thread handles.
#include <malloc.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <thread>
#include <vector>

#include "containers/trial.hpp"

namespace bench {
namespace {

Word amount_of(Word count) {
  return count;
}
Word amount_of(const std::vector<Word>& list) {
  return list.size();
}

Word sum_of(const auto& part, int power = 1) {
  Word sum = 0;
  part.for_each([&](const auto& /*key*/, const auto& value) {
    sum += amount_of(value) * (power == 2 ? amount_of(value) : 1);
  });
  return sum;
}

/// Each key has been given to the source that many times over.
void time_gather(Trial& trial, const std::string& kind, auto& gather, const auto& source,
                 int times) {
  const Word expected = trial.sum_over_job(sum_of(source.local(), /*power=*/2)) / times;
  const auto check = [&](const auto& answers, auto value_of) {
    Word sum = 0;
    for (const auto& answer : answers) sum += amount_of(value_of(answer));
    trial.check(sum, expected);
  };
  decltype(gather.take_answers()) answers;
  trial.time_each(kind + " ask, key by key", [&](Word key) { gather.ask(key); });
  trial.time(kind + " take_answers", [&] { answers = gather.take_answers(); });
  check(std::exchange(answers, {}), std::identity{});
  // Or the next allocation would pay for sorting all the lists that were just freed.
  if constexpr (requires { gather.take_flat_answers(); }) ::malloc_trim(0);

  decltype(gather.take_optional_answers()) optionals;
  trial.time_phase(kind + " ask", [&] { gather.ask(trial.keys()); });
  trial.time(kind + " take_optional_answers", [&] { optionals = gather.take_optional_answers(); });
  check(
      optionals, [](const auto& answer) -> const auto& { return answer.value(); });

  if constexpr (requires { gather.take_flat_answers(); }) {
    relay::FlatAnswers<Word> flat;
    gather.ask(trial.keys());
    trial.finish();
    trial.time(kind + " take_flat_answers", [&] { flat = gather.take_flat_answers(); });
    trial.check(flat.elements.size(), expected);
  }
}

void time_walk(Trial& trial, const std::string& kind, const auto& part, int times) {
  Word sum = 0;
  trial.time(kind + " walk", [&] { sum = sum_of(part); });
  trial.check(sum, times * trial.total());
}

void time_owners(Trial& trial, const std::string& kind, const auto& container) {
  Word valid = 0;
  trial.time(kind + " owner", [&, ranks = trial.job().size()] {
    valid =
        std::ranges::count_if(trial.keys(), [&](Word key) { return container.owner(key) < ranks; });
  });
  trial.check(valid, trial.total());
}

/// The map has each key twice over, and ends up empty.
void time_local_calls(Trial& trial, relay::HashMapPart<Word, Word>& part) {
  time_walk(trial, "map", part, 2);
  Word sum = 0;
  std::vector<Word> own;
  own.reserve(part.size());
  trial.time("map iterators", [&] {
    for (const auto& entry : part) own.push_back(entry.key);
  });
  std::ranges::sort(own);
  trial.time("map find", [&] {
    for (const Word key : own) sum += *part.find(key);
  });
  trial.check(sum, 2 * trial.total());

  auto copy = part;
  trial.time("map erase_if",
             [&] { copy.erase_if([](Word /*key*/, Word /*count*/) { return true; }); });
  trial.check(copy.size(), 0);
  trial.time("map erase, local", [&] {
    for (const Word key : own) part.erase(key);
  });
  trial.check(part.size(), 0);
  trial.time("map clear", [&] { part.clear(); });
}

/// As OMP_PROC_BIND would. Some kernels leave a new thread on its parent's core for a whole phase.
void bind_thread(const cpu_set_t& allowed, int number) {
  cpu_set_t chosen{};
  int left = number % CPU_COUNT(&allowed);
  for (int core = 0; left >= 0; ++core) {
    if (CPU_ISSET(core, &allowed) && left-- == 0) CPU_SET(core, &chosen);
  }
  ::sched_setaffinity(0, sizeof chosen, &chosen);
}

}  // namespace

void time_arrays(Trial& trial) {
  relay::Array<Word> counts{trial.updates(), trial.key_limit()};
  relay::Array<Word, relay::Max> maxima{trial.updates(), trial.key_limit()};
  relay::Gather gather{trial.updates(), counts};
  for (int round = 1; round <= trial.settings().rounds; ++round) {
    trial.time_each("array add", [&](Word key) { counts.add(key, 1); });
    trial.time_each("array try_update", [&](Word key) {
      while (!counts.try_update(key, 1) && !trial.updates().failure()) trial.updates().serve();
    });
    time_walk(trial, "array", counts.local(), 2 * round);
    time_gather(trial, "array", gather, counts, 2 * round);
    time_owners(trial, "array", counts);
    trial.time_each("array max", [&](Word key) { maxima.update(key, 1); });
    trial.check(sum_of(maxima.local()) + std::ranges::count(counts.local().values(), 0),
                trial.key_limit());
  }
}

void time_maps(Trial& trial) {
  relay::HashMap<Word, Word> counts{trial.updates()};
  relay::HashMap<std::array<Word, 2>, Word, relay::Max> wide{trial.updates()};
  relay::HashSet<Word> set{trial.updates()};
  relay::Gather gather{trial.updates(), counts};
  for (int round = 1; round <= trial.settings().rounds; ++round) {
    for (const char* const call : {"map add, new keys", "map add, known keys"}) {
      trial.time_each(call, [&](Word key) { counts.add(key, 1); });
    }
    const Word distinct = trial.sum_over_job(counts.local().size());
    time_gather(trial, "map", gather, counts, 2);
    time_owners(trial, "map", counts);
    time_local_calls(trial, counts.local());
    trial.time("map reserve", [&] { counts.reserve(distinct); });
    counts.local().clear();

    trial.time_each("map max, 128-bit keys", [&](Word key) { wide.update({key, key}, 1); });
    trial.check(sum_of(wide.local()), distinct);
    wide.local().clear();

    trial.time_each("set insert", [&](Word key) { set.insert(key); });
    trial.check(set.local().size(), distinct);
    trial.time_each("set erase", [&](Word key) { set.erase(key); });
    trial.check(set.local().size(), 0);
    set.local().clear();
  }
}

void time_lists(Trial& trial) {
  const auto time_calls = [&](const std::string& kind, auto&& lists) {
    relay::Gather gather{trial.updates(), lists};
    for (int round = 1; round <= trial.settings().rounds; ++round) {
      trial.time_each(kind + " append", [&](Word key) { lists.append(key, key); });
      // The lists grow longer in each round.
      if (round > 1) continue;
      time_walk(trial, kind, lists.local(), round);
      for (int left = trial.settings().rounds; left > 0; --left)
        time_gather(trial, kind, gather, lists, round);
    }
    trial.check(sum_of(lists.local()), trial.settings().rounds * trial.total());
  };
  time_calls("lists", relay::Lists<Word>{trial.updates(), trial.key_limit()});
  time_calls("keyed lists", relay::KeyedLists<Word, Word>{trial.updates()});
}

void time_threads(Trial& trial) {
  cpu_set_t allowed{};
  const bool binds = ::sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  const auto time_adds = [&](const char* call, auto&& counts) {
    const auto add_share = [&, items = trial.settings().items](int thread) {
      if (binds) bind_thread(allowed, trial.job().rank() * trial.settings().threads + thread);
      relay::ThreadHandle own{counts};
      for (const Word key : trial.keys().subspan(thread * items, items)) own.add(key, 1);
    };
    for (int round = 1; round <= trial.settings().rounds; ++round) {
      trial.time_phase(call, [&] {
        std::vector<std::jthread> others;
        for (int thread = 1; thread < trial.settings().threads; ++thread) {
          others.emplace_back(add_share, thread);
        }
        add_share(0);
      });
      trial.check(sum_of(counts.local()), round * trial.total());
    }
  };
  time_adds("array add, through handles", relay::Array<Word>{trial.updates(), trial.key_limit()});
  time_adds("map add, through handles", relay::HashMap<Word, Word>{trial.updates()});
  if (binds) ::sched_setaffinity(0, sizeof allowed, &allowed);
}

}  // namespace bench
