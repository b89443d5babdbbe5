// Counting as Relay's main job: one update for each k-mer, "add one to that counter".
#include <array>
#include <bit>
#include <optional>
#include <utility>
#include <vector>

#include "count/counting.hpp"
#include "relay/state/state.hpp"
#include "relay/updates/array.hpp"
#include "relay/updates/hash_map.hpp"

namespace kmer {
namespace {

/// In place of the word itself, whose alignment would pad a wide update from 24 bytes to 32.
template <KmerWord Word>
using Key = std::array<Narrow, sizeof(Word) / sizeof(Narrow)>;

template <KmerWord Word>
using Counters = relay::HashMap<Key<Word>, std::uint64_t>;

template <KmerWord Word>
void add_kmers(std::string_view text, const Reads& reads, auto add) {
  const int k = reads.k();
  RollingKmer<Word> window{k};
  int bases_in_a_row = 0;
  for (const char letter : text) {
    window.slide(code_of(letter));
    bases_in_a_row = is_base(letter) ? bases_in_a_row + 1 : 0;
    if (bases_in_a_row >= k) add(std::bit_cast<Key<Word>>(window.name(reads.strands())), 1);
  }
}

template <KmerWord Word>
void hand_over(Team& team, const Counters<Word>& counters, const CountsHandler<Word>& handler) {
  team.move_to(Step::counting);
  constexpr std::size_t batch_size = 8192;
  std::vector<CountedKmer<Word>> batch;
  std::size_t handed_over = 0;
  const auto flush = [&] {
    handler.take(batch);
    handed_over += batch.size();
    batch.clear();
    team.report(handed_over, counters.local().size());
  };
  counters.local().for_each([&](const Key<Word>& key, std::uint64_t count) {
    batch.push_back({std::bit_cast<Word>(key), count});
    if (batch.size() == batch_size) flush();
  });
  flush();
  handler.end_pass();
}

void require_done(relay::Status status, const Team& team) {
  if (status == relay::Status::failed) throw JobFailed{team.job().failure().value()};
}

template <KmerWord Word>
Intake count_in_one_go(Team& team, Reads& reads, relay::Updates& updates,
                       Counters<Word>& counters) {
  const auto add_block = [&](const TextBlock& block) {
    add_kmers<Word>(block.text(), reads,
                    [&](const Key<Word>& key, int one) { counters.add(key, one); });
    updates.begin_and_serve();
  };
  Intake intake;
  team.abort_on_error([&] {
    intake.add_own(reads.scan_plain(0, 1, add_block));
    intake.add_own(reads.scan_compressed(add_block));
    require_done(updates.finish(), team);
  });
  reads.verify_compressed();
  return intake;
}

/// Nothing if the counters that it finds are of other content.
template <KmerWord Word>
std::optional<Intake> count_resumably(Team& team, Reads& reads, relay::Checkpoints& checkpoints,
                                      relay::Updates& updates, Counters<Word>& counters) {
  constexpr std::uint64_t least_slice_bytes = 1 << 20;
  // By input. It is committed with the counters, since nobody reads after that.
  relay::Array<Intake> intake{updates, reads.input_count()};
  // After a loss, the restore brings back the first attempt's.
  int slices = reads.count_rounds(least_slice_bytes) * team.size();
  std::uint64_t fingerprint = reads.fingerprint();
  std::optional<relay::State> state;
  team.abort_on_error([&] { state.emplace(checkpoints, updates, slices, fingerprint); });
  team.run_state_call([&] { return state->restore(); });
  if (fingerprint != reads.fingerprint()) return std::nullopt;
  std::uint64_t resumed_items = counters.local().size();

  bool has_read = false;
  const auto make = [](std::uint64_t slice, auto update, int slice_count, relay::Updates& served,
                       relay::Array<Intake>& by_input, Team& crew, Reads& reader, bool& is_reader,
                       const Counters<Word>& table, std::uint64_t& resumed) {
    // The counts of committed slices come in only at the call.
    if (table.statistics().pulled == 0) resumed = table.local().size();
    const auto add_block = [&](const TextBlock& block) {
      add_kmers<Word>(block.text(), reader, update);
      served.begin_and_serve();
    };
    try {
      crew.abort_on_error([&] {
        reader.scan_slice(static_cast<int>(slice), slice_count, add_block);
        for (const auto& [input, totals] : std::exchange(reader.totals_by_input(), {})) {
          is_reader = is_reader || totals.bases > 0;
          by_input.add(input, {.totals = totals});
        }
      });
    } catch (const JobFailed&) {
      // The State notices too, and would take an exception for an error of this process.
    }
  };
  team.run_state_call([&] {
    return state->run_resumable(counters, relay::Phase{0}, slices, make, slices, updates, intake,
                                relay::unsaved(team), relay::unsaved(reads),
                                relay::unsaved(has_read), counters, relay::unsaved(resumed_items));
  });

  // Who has read is not committed, since a slice must have the same effect in any process.
  Intake own{.readers = has_read || resumed_items > 0 ? 1U : 0U, .resumed_items = resumed_items};
  intake.local().for_each([&](std::uint64_t input, const Intake& all) {
    own += all;
    reads.totals_by_input()[input] = all.totals;
  });
  return own;
}

}  // namespace

template <KmerWord Word>
Intake count_updates(Team& team, Reads& reads, relay::Checkpoints* checkpoints,
                     const CountsHandler<Word>& handler) {
  if (checkpoints != nullptr && reads.can_be_sliced()) {
    relay::Updates updates{team.job()};
    Counters<Word> counters{updates};
    if (const auto intake = count_resumably<Word>(team, reads, *checkpoints, updates, counters)) {
      hand_over(team, counters, handler);
      return *intake;
    }
  }
  relay::Updates updates{team.job()};
  Counters<Word> counters{updates};
  const Intake intake = count_in_one_go<Word>(team, reads, updates, counters);
  hand_over(team, counters, handler);
  return intake;
}

template Intake count_updates(Team&, Reads&, relay::Checkpoints*, const CountsHandler<Narrow>&);
template Intake count_updates(Team&, Reads&, relay::Checkpoints*, const CountsHandler<Wide>&);
template Intake count_updates(Team&, Reads&, relay::Checkpoints*, const CountsHandler<Huge>&);

}  // namespace kmer
