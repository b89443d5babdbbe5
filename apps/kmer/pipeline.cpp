#include "pipeline.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdlib>
#include <iterator>
#include <stdexcept>
#include <utility>

#include "count/counting.hpp"
#include "crew/collectives.hpp"
#include "defaults.hpp"
#include "dna/hash.hpp"
#include "graph/cleaning.hpp"
#include "graph/compaction.hpp"
#include "graph/fragments.hpp"
#include "graph/lengths.hpp"
#include "output/dump.hpp"
#include "output/graph_text.hpp"
#include "output/names.hpp"
#include "output/outputs.hpp"
#include "output/wording.hpp"
#include "reads/file.hpp"
#include "reads/host.hpp"
#include "system/memory.hpp"

namespace kmer {
namespace {

/// The pulse takes a conveyor, so only a job that needs it has one. Hosts may differ in their
/// limits.
void start_pulse_if_limited(Team& team) {
  const char* const text = std::getenv("RELAY_PAUSE_LIMIT_S");
  double longest_s = 0;
  for (const double limit_s : gather(team, text != nullptr ? std::strtod(text, nullptr) : 0.0)) {
    longest_s = std::max(longest_s, limit_s);
  }
  longest_s = broadcast(team, longest_s);
  if (longest_s > 0) team.start_pulse(Seconds{longest_s});
}

template <KmerWord Word>
class Pipeline {
 public:
  Pipeline(Team& team, const Settings& settings, Carryover& kept)
      : team_(team),
        settings_(settings),
        kept_(kept),
        filing_(std::get<Filing<Word>>(kept.filings)),
        reads_(team, settings, kept.inputs),
        outputs_(team, settings, kept.printing) {}

  Summary run() && {
    // Better now than after the counting.
    if (settings_.sorts) File::temporary_folder("a file for sorting");
    team_.move_to(Step::reading);
    if (settings_.command == Command::count) {
      count_and_dump();
    } else {
      Segments unitigs = load_or_build_graph();
      if (settings_.cleans) clean_graph(unitigs);
      write_unitigs(std::move(unitigs));
    }
    add_memory();
    kept_.inputs.pipes.require_no_more();
    reads_.verify_unchanged();
    team_.move_to(Step::publishing);
    const std::vector<std::string> names = outputs_.publish(spectrum_);
    team_.move_to(std::nullopt);
    if (team_.is_lead() && !settings_.histogram_path.empty()) warn_of_hidden_counts();
    add_timings();
    if (!names.empty()) {
      summary_.add("wrote", fmt::format("{} on {}", fmt::join(names, ", "), host_name()));
    }
    return summary_;
  }

 private:
  using Counts = std::span<const CountedKmer<Word>>;

  /// `bucket_bytes` is the memory for what is kept of the input at a time.
  Intake count(std::uint64_t bucket_bytes, CountsHandler<Word> handler) {
    handler.take = [&, take = handler.take](Counts counts) {
      spectrum_.add_all(counts);
      take(counts);
    };
    if (settings_.sends_updates) {
      return count_updates(team_, reads_, settings_.resumes_updates ? &kept_.checkpoints : nullptr,
                           handler);
    }
    if constexpr (std::same_as<Word, Narrow>) {
      // The graph is built bucket by bucket.
      if (settings_.command == Command::count &&
          suits_an_array(reads_, team_.size(), bucket_bytes)) {
        filing_.discard();
        return count_in_array(team_, reads_, handler);
      }
    }
    return count_super_kmers(team_, reads_, filing_, bucket_bytes, handler);
  }

  /// What every process has room for beside its decoder, with what its buckets have taken before a
  /// loss.
  std::uint64_t agree_on_room() {
    constexpr std::uint64_t least_useful_bytes = 32 << 20;
    const std::uint64_t room = team_.room_bytes() + filing_.buckets().bytes();
    const std::uint64_t decoder_bytes =
        reads_.decoder_bytes(team_.memory().limit_bytes() ? 1 : team_.processes_on_host());
    // A window that can't fit is harmless if the text is too short to fill it.
    const std::uint64_t rest = decoder_bytes < room ? room - decoder_bytes : room / 4;
    return least_of(team_, std::max(rest, std::min(room, least_useful_bytes)));
  }

  /// Calls `count_in(bytes)`, and again with fewer if a decoder turns out to need some of them.
  Intake with_room(const auto& count_in) {
    while (true) {
      try {
        return count_in(beside_the_tables(agree_on_room()));
      } catch (const DecoderHasGrown&) {
        filing_.discard();
        return_freed_memory();
      }
    }
  }

  /// Valid until the next call.
  Counts within_limits(Counts counts) {
    if (settings_.min_count == 1 && settings_.max_count == no_max_count) return counts;
    chosen_.resize(std::max(chosen_.size(), counts.size()));
    std::size_t size = 0;
    for (const CountedKmer<Word>& entry : counts) {
      chosen_[size] = entry;
      size +=
          entry.count - settings_.min_count <= settings_.max_count - settings_.min_count ? 1 : 0;
    }
    return {chosen_.data(), size};
  }

  bool writes_kff() const { return content_named_by(settings_.result_path) == Content::kff; }

  std::unique_ptr<Dump<Word>> open_dump(std::uint64_t most_bytes) {
    if (writes_kff()) {
      return kff_dump<Word>(team_, outputs_.result_file(), settings_, most_bytes);
    }
    if (settings_.sorts)
      return sorted_dump<Word>(team_, *outputs_.result(), settings_.k, most_bytes);
    return std::make_unique<TextDump<Word>>(*outputs_.result(), settings_.k);
  }

  void count_and_dump() {
    if (outputs_.result() == nullptr) {
      return merge_counts(
          with_room([&](std::uint64_t room) { return count(room, {.take = [](Counts) {}}); }));
    }
    const Intake intake = with_room([&](std::uint64_t room) {
      // It may write a header, so it waits until the count can't begin again.
      std::unique_ptr<Dump<Word>> opened;
      const auto dump = [&]() -> Dump<Word>& {
        if (!opened) opened = open_dump(room / 4);
        return *opened;
      };
      const auto add = [&](Counts counts) { dump().add(within_limits(counts)); };
      const Intake own = count(
          room - room / 4,
          {.take = add, .end_pass = [&] { dump().end_pass(); }, .occupies_lead = writes_kff()});
      team_.move_to(Step::writing);
      dump().finish();
      outputs_.result()->finish();
      return own;
    });
    merge_counts(intake);
  }

  /// What is left once the conveyor is in use and the largest bucket is being counted.
  static std::uint64_t beside_the_tables(std::uint64_t room) {
    constexpr std::uint64_t usual_bytes = (8 + sizeof(Word)) << 20;
    return room - std::min(usual_bytes + room / 8, room - room / 8);
  }

  Segments load_or_build_graph() {
    // A graph that this job has built is of one version of the reads, whatever they hold by now.
    const std::uint64_t content = settings_.checkpoint_directory.empty() ? 0 : reads_.fingerprint();
    const Recipe recipe{content, reads_.fingerprint_of_ends(), settings_.k, settings_.min_count};
    GraphCheckpoint checkpoint{kept_.checkpoints, settings_};
    std::optional<BuiltGraph> graph = checkpoint.load(team_, recipe, reads_.has_cram());
    if (graph) {
      spectrum_ = graph->spectrum;
      if (!settings_.checkpoint_directory.empty()) check_restored_graph();
      summary_ = Summary{graph->summary};
      summary_.add("restored", "the graph, without counting the reads again");
    } else {
      Segments unitigs = build_graph();
      kept_.is_graph_checked = true;
      graph = {std::move(unitigs), spectrum_, summary_.lines()};
      checkpoint.save(team_, recipe, *graph);
    }
    team_.return_freed_memory_if_limited();
    return std::move(graph->unitigs);
  }

  Segments build_graph() {
    // A larger bucket is kept in pieces, since a vector that grows is held twice.
    constexpr std::size_t most_at_home = 1 << 19;
    KmerBuckets<Word> solid;
    KmerBuckets<Word> strays;
    std::vector<CountedKmer<Word>> bucket;
    const auto keep = [&](Counts counts) {
      counts = within_limits(counts);
      if (bucket.size() + counts.size() > most_at_home) strays.push_back(std::exchange(bucket, {}));
      bucket.insert(bucket.end(), counts.begin(), counts.end());
    };
    const auto end_bucket = [&] { solid.push_back(std::exchange(bucket, {})); };
    // If the k-mers that are kept took more than half, their graph would not fit anyway.
    const Intake intake = with_room([&](std::uint64_t room) {
      return count(room / 2, {.take = keep, .end_bucket = end_bucket});
    });
    std::ranges::move(strays, std::back_inserter(solid));
    merge_counts(intake);
    filing_.discard();
    team_.return_freed_memory_if_limited();

    team_.move_to(Step::compacting);
    // In one statement, the k-mers would stay until the compaction had ended.
    Segments fragments = glue_fragments(team_, std::move(solid), filing_.partition(), settings_.k);
    Segments unitigs = compact(team_, std::move(fragments));
    add_graph("graph", unitigs);
    return unitigs;
  }

  /// A directory may be from another job, with other defaults, or from a release that did not count
  /// U as T. Its graph must have been built from as many k-mers as the reads hold.
  void check_restored_graph() {
    if (add_up(team_, kept_.is_graph_checked ? 1 : 0) > 0) return;
    const Census census = reads_.take_census();
    if (team_.is_lead()) {
      if (census.kmers != spectrum_.occurrences()) {
        throw std::runtime_error(
            fmt::format("the checkpoint was built from {} k-mers, but the reads hold {}. Either "
                        "they have changed, or an earlier release left out those with U, which now "
                        "counts as T. Remove {}, or use another directory",
                        with_commas(spectrum_.occurrences()), with_commas(census.kmers),
                        settings_.checkpoint_directory));
      }
      refuse_unfit_default_k(settings_, census.totals, spectrum_);
    }
    barrier(team_);
    kept_.is_graph_checked = true;
  }

  void clean_graph(Segments& unitigs) {
    team_.move_to(Step::cleaning);
    const std::uint64_t usual_kmers = 2 * settings_.k;
    const Cleaning cleaning =
        clean(team_, unitigs,
              {settings_.clean_ratio, settings_.tip_kmers.value_or(usual_kmers),
               settings_.bubble_kmers.value_or(usual_kmers)});
    summary_.add("removed", fmt::format("{} and {} in {}", counted(cleaning.tips, "tip"),
                                        counted(cleaning.bubbles, "bubble"),
                                        counted(cleaning.rounds, "round")));
    add_graph("cleaned", unitigs);
  }

  void write_unitigs(Segments unitigs) {
    team_.move_to(Step::writing);
    const BatchOrder order =
        settings_.writes_parts ? BatchOrder::rank_by_rank : BatchOrder::round_by_round;
    number_unitigs(team_, std::move(unitigs), order, [&](const Batch& batch) {
      outputs_.result()->write_in_rank_order(format_graph(team_, batch, settings_.graph_format));
    });
    outputs_.result()->finish();
  }

  void merge_counts(const Intake& own) {
    spectrum_ = spectrum_.merged(team_);
    const auto [all, readers, resumed_items, passes] = reads_.conclude(own);
    if (team_.is_lead()) refuse_unfit_default_k(settings_, all, spectrum_);
    if (resumed_items > 0) {
      summary_.add(
          "resumed",
          fmt::format("with {} from before the loss",
                      counted(resumed_items, settings_.sends_updates ? "counter" : "super-k-mer")));
    }
    summary_.add("input", fmt::format("{}, {}, read by {}{}", counted(all.records, "record"),
                                      counted(all.bases, "base"), counted(readers, "process"),
                                      passes > 1 ? fmt::format(" in {} passes", passes) : ""));
    summary_.add(
        fmt::format("{}-mers", settings_.k),
        fmt::format("{} in all, {} distinct, {} seen once", with_commas(spectrum_.occurrences()),
                    with_commas(spectrum_.distinct()), with_commas(spectrum_.kmers_seen(1))));
  }

  /// A genome's size is estimated by adding up the histogram, so it comes out short by as much.
  void warn_of_hidden_counts() const {
    constexpr double harmless_percent = 1;
    const std::uint64_t hidden = spectrum_.occurrences_hidden(settings_.histogram_max);
    if (hidden == 0) return;
    const double percent =
        100 * static_cast<double>(hidden) / static_cast<double>(spectrum_.occurrences());
    if (percent < harmless_percent) return;
    print_notice(fmt::format(
        "warning: the last bin of {} hides {:.0f}% of all k-mers, so a genome size estimated from "
        "it will be too small. --histo-max {} shows every count",
        names_standard_output(settings_.histogram_path) ? "the histogram"
                                                        : settings_.histogram_path,
        percent, spectrum_.highest_count()));
  }

  void add_graph(std::string_view label, const Segments& unitigs) {
    const Lengths lengths = measure(team_, unitigs);
    summary_.add(label,
                 fmt::format("{}, {}, N50 {}, longest {}", counted(lengths.unitigs, "unitig"),
                             counted(lengths.bases, "base"), with_commas(lengths.n50),
                             with_commas(lengths.longest)));
  }

  void add_memory() {
    std::uint64_t total = 0;
    std::uint64_t largest = 0;
    for (const std::uint64_t bytes : gather(team_, team_.memory().peak_bytes())) {
      total += bytes;
      largest = std::max(largest, bytes);
    }
    summary_.add("memory", fmt::format("{} in all, at most {} in one process",
                                       describe_bytes(total), describe_bytes(largest)));
  }

  void add_timings() {
    std::vector<std::string> steps;
    for (const auto& [step, time] : team_.timings()) {
      steps.push_back(fmt::format("{} {:.2f} s", name_of(step), time.count()));
    }
    summary_.add("steps", fmt::format("{}", fmt::join(steps, ", ")));
  }

  Team& team_;
  const Settings& settings_;
  Carryover& kept_;
  Filing<Word>& filing_;
  Reads reads_;
  Outputs outputs_;
  Spectrum spectrum_;
  Summary summary_;
  std::vector<CountedKmer<Word>> chosen_;
};

}  // namespace

Summary run_pipeline(Team& team, const Settings& settings, Carryover& kept) {
  if (team.job().generation() > 0) return_freed_memory();
  start_pulse_if_limited(team);
  return with_word_for(settings.k, [&]<KmerWord Word>(Word) {
    return Pipeline<Word>{team, settings, kept}.run();
  });
}

}  // namespace kmer
