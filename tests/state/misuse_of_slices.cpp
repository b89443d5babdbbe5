// Compiles only with CASE=0. slice_call_test.py tries each, and looks at the compiler's message.
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "relay/relay.hpp"

#ifndef CASE
#define CASE 0
#endif

using Word = std::uint64_t;
using Counts = relay::Array<Word>;

relay::Status misuse(relay::State& state, Counts& counts, Word& total) {
  const relay::Phase first{0};
#if CASE == 0
  relay::Updates updates{relay::Job::join()};
  std::optional<relay::HashMap<Word, std::string>> texts;
  std::deque<Counts> many;
  relay::Mailbox<Word> post{updates, [](Word, relay::Rank) {}};
  relay::Gather lookup{updates, counts};
  relay::DisjointSets sets{updates, 1};
  std::vector<Word> buffer;
  const auto make = [](Word slice, auto& maybe, auto& all, auto* pointed, auto& mailbox,
                       auto& gather, auto& joined, auto& phases, const Word& amount, auto& own) {
    maybe->update(slice, "text");
    all.front().add(0, amount);
    pointed->add(0, 1);
    mailbox.send(0, slice);
    gather.ask(0);
    joined.join(0, 0);
    phases.begin_and_serve();
    own.push_back(slice);
  };
  return state.run_resumable(first, 4, make, texts, many, &counts, post, lookup, sets, updates,
                             total, relay::unsaved(buffer));
#elif CASE == 1
  return state.run_resumable(first, 4, [&](Word slice) { total += slice; });
#elif CASE == 2
  return state.run_resumable(counts, first, 4, [&](Word slice, auto) { total += slice; });
#elif CASE == 3
  return state.run_resumable(first, 4, std::function<void(Word)>{});
#elif CASE >= 4 && CASE <= 6
  const auto make = [](Word slice, std::conditional_t<CASE == 6, Word*, Word&> sum) {};
  return state.run_resumable(
      first, 4, make,
      std::get<CASE - 4>(
          std::tuple<Word&, std::reference_wrapper<Word>, Word*>{total, total, &total}));
#elif CASE == 7
  return state.run_resumable(4, [](Word) {});
#elif CASE == 8
  return state.run_resumable(counts, 4, 1, [](Word, Word, auto) {});
#elif CASE == 9
  return state.run_resumable(4, relay::Until{1}, [](Word, Word) {});
#endif
}
