// From reads to contigs in five stages. Each is committed, so a loss costs one stage at most.
#pragma once

#include <functional>
#include <relay/paths.hpp>
#include <string_view>

#include "runs.hpp"

/// A walk from a dead end, which has passed `length` k-mers.
struct Probe {
  Strand start;
  Strand current;
  int length = 0;
};

/// The same walk again, which erases `length` k-mers and then the edge by which it has come.
struct Erasure {
  Strand current;
  int length = 0;
  unsigned last_base = 0;
};

class Assembly {
 public:
  static constexpr std::array stages{"filing runs", "counting", "listing reads", "removing tips",
                                     "building contigs"};
  /// A k-mer or an edge that is seen less often is taken for an error.
  static constexpr int least_count = 3;
  /// In k-mers.
  static constexpr int longest_tip = 2 * kmer_length;

  /// Make one in each attempt.
  explicit Assembly(relay::Job& job) : job_(job) {}

  /// Runs the stages that are not yet committed, and calls announce(name) before each.
  relay::Status run(relay::ReadSlices& reads, relay::Checkpoints& checkpoints,
                    const std::function<void(std::string_view)>& announce) {
    if (reads.open(job_) == relay::Status::failed) return relay::Status::failed;
    if (reads.read_count() > UINT32_MAX) job_.abort("a read's number must fit in 32 bits");
    std::uint64_t input = reads.fingerprint();
    relay::State state{checkpoints, updates_, input};
    if (state.restore() == relay::Status::failed) return relay::Status::failed;
    if (input != reads.fingerprint()) {
      job_.abort("the checkpoint is of other reads");
      return relay::Status::failed;
    }
    if (state.phase() == 0) announce(stages[0]);
    if (state.run_resumable(relay::Phase{0}, reads.slices(), file_runs, reads, runs_) ==
        relay::Status::failed)
      return relay::Status::failed;
    return state.run(stages.size(), [&](std::uint64_t stage) {
      announce(stages[stage]);
      if (stage == 1) count_and_drop_errors();
      if (stage == 2) list_reads();
      if (stage == 3) remove_tips();
      if (stage == 4) build_contigs();
    });
  }

  // This process's parts of the results.
  const auto& graph() const { return graph_.local(); }
  const auto& read_numbers() const { return read_numbers_.local(); }
  const auto& contigs() const { return contigs_.local(); }

 private:
  static void file_runs(std::uint64_t slice, const relay::ReadSlices& reads,
                        relay::KeyedLists<Minimizer, Run>& runs) {
    RunCutter cutter;
    reads.for_each_read(slice, [&](const relay::Read& read) {
      cutter.cut(read, [&](Minimizer minimizer, const Run& run) { runs.append(minimizer, run); });
    });
  }

  /// This process owns all these k-mers, since they are placed as their runs are.
  void for_each_solid_kmer(auto visit) {
    SightingSorter sorter;
    runs_.local().for_each_list([&](Minimizer /*minimizer*/, std::span<const Run> runs) {
      if (!updates_.failure()) sorter.for_each_kmer(runs, least_count, visit);
    });
  }

  void count_and_drop_errors() {
    graph_.update_here([&](auto assign) {
      for_each_solid_kmer([&](Kmer kmer, std::span<const Sighting> sightings) {
        // The edges that have been seen at least once, twice and so on.
        std::array<Edges, least_count> seen{};
        for (const Sighting& sighting : sightings) {
          for (int times = least_count - 1; times > 0; --times)
            seen[times] |= seen[times - 1] & sighting.edges;
          seen[0] |= sighting.edges;
        }
        assign(kmer, seen.back());
      });
    });
  }

  void list_reads() {
    read_numbers_.update_here([&](auto append) {
      for_each_solid_kmer([&](Kmer kmer, std::span<const Sighting> sightings) {
        for (const Sighting& sighting : sightings) append(kmer, sighting.read);
      });
    });
    runs_.local().clear();
  }

  /// All tips are found before any is erased, so the result does not depend on the order.
  void remove_tips() {
    graph_.local().for_each([&](Kmer kmer, Edges edges) {
      for (const Strand strand : {Strand::of(kmer.name), Strand::of(kmer.name).flipped()}) {
        if (exits_of(strand.flipped(), edges) == 0) send(probes_, {strand, strand});
      }
    });
    if (updates_.finish() == relay::Status::failed) return;
    for (const Erasure& tip : tips_) send(erasures_, tip);
  }

  void look_for_fork(const Probe& probe) {
    const Edges edges = *graph_.local().find({probe.current.name()});
    if (std::popcount(exits_of(probe.current.flipped(), edges)) > 1) {
      tips_.push_back({probe.start, probe.length});
    } else if (has_one_exit(probe.current, edges) && probe.length < longest_tip) {
      send(probes_, {probe.start, next_of(probe.current, edges), probe.length + 1});
    }
  }

  void erase(const Erasure& erasure) {
    const Strand current = erasure.current;
    Edges& edges = *graph_.local().find({current.name()});
    if (erasure.length == 0) {
      edges &= ~edge_from(current.flipped(), erasure.last_base ^ 3);
    } else {
      send(erasures_, {next_of(current, edges), erasure.length - 1, current.first_base()});
      graph_.local().erase({current.name()});
    }
  }

  template <typename Walk>
  void send(relay::Mailbox<Walk>& mailbox, const Walk& walk) {
    mailbox.send(graph_.owner({walk.current.name()}), walk);
  }

  void build_contigs() {
    relay::Paths paths;
    graph_.local().for_each([&](Kmer kmer, Edges edges) {
      const auto step_from = [&](Strand strand) -> std::optional<relay::PathStep> {
        if (!has_one_exit(strand, edges)) return std::nullopt;
        return relay::PathStep{next_of(strand, edges).name(), next_of(strand, edges).is_flipped()};
      };
      const Strand strand = Strand::of(kmer.name);
      paths.add(kmer.name, step_from(strand.flipped()), step_from(strand));
    });
    // If it fails, so does the commit.
    std::ignore = paths.contract(job_, [&](const relay::Path& path) {
      int new_bases = kmer_length;
      for (const auto [name, is_reversed] : path.steps) {
        const std::uint64_t bases = is_reversed ? Strand::of(name).reverse : name;
        for (int left = std::exchange(new_bases, 1); left-- > 0;) {
          contigs_.append(path.steps.front().node, "ACGT"[bases >> 2 * left & 3]);
        }
      }
    });
  }

  relay::Job& job_;
  relay::Updates updates_{job_};
  relay::KeyedLists<Minimizer, Run> runs_{updates_};
  relay::HashMap<Kmer, Edges, relay::Assign> graph_{updates_, {.name = "graph"}};
  relay::KeyedLists<Kmer, std::uint32_t> read_numbers_{updates_, {.name = "read_numbers"}};
  /// By the name of the first k-mer.
  relay::KeyedLists<std::uint64_t, char> contigs_{updates_, {.name = "contigs"}};
  relay::Mailbox<Probe> probes_{updates_,
                                [this](const Probe& probe, relay::Rank) { look_for_fork(probe); }};
  relay::Mailbox<Erasure> erasures_{
      updates_, [this](const Erasure& erasure, relay::Rank) { erase(erasure); }};
  std::vector<Erasure> tips_;
};
