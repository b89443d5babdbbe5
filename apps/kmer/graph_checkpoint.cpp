#include "graph_checkpoint.hpp"

#include <fmt/format.h>

#include <cstdlib>
#include <cstring>
#include <span>
#include <stdexcept>
#include <string_view>
#include <vector>

#include "crew/collectives.hpp"
#include "dna/hash.hpp"
#include "os/file.hpp"
#include "state/directory.hpp"
#include "summary.hpp"

namespace kmer {
namespace {

using Shelf = std::vector<char>;

/// Any process may hold any unitig, so each just fills its own lists. The first list, which is the
/// lead's, has the summary and the spectrum instead. This is made for each load and save, so that
/// its conveyors take no memory while the reads are counted.
struct Shelves {
  /// Enough to spread evenly over the largest job.
  static constexpr std::uint64_t count = 1 << 17;

  Shelves(Team& team, relay::Checkpoints& checkpoints) : updates(team.job()) {
    team.abort_on_error([&] { state.emplace(checkpoints, updates, recipe); });
    team.run_state_call([&] { return state->restore(); });
  }

  std::span<Shelf> for_unitigs() {
    return lists.local().values().subspan(updates.job().rank() == lead ? 1 : 0);
  }
  Shelf& for_the_lead() { return lists.local().values().front(); }

  relay::Updates updates;
  relay::Lists<char> lists{updates, count};
  std::uint64_t recipe = 0;
  std::optional<relay::State> state;
};

/// The hash also tells how the unitigs are saved: as their records, or by earlier releases as text.
std::uint64_t hash_of_recipe(const Recipe& recipe, std::uint64_t fingerprint, bool is_packed) {
  return hash_text(fmt::format("{} {} {}{}", fingerprint, recipe.k, recipe.min_count,
                               is_packed ? " packed" : ""));
}

/// This changes nothing there.
std::optional<relay::state::WrittenCommit> graph_in(const std::string& directory) {
  try {
    auto written = relay::state::Directory{directory}.newest();
    const bool is_a_graph = written && written->manifest.phases > 0 &&
                            written->manifest.values.size() == sizeof(Shelves::recipe);
    return is_a_graph ? written : std::nullopt;
  } catch (const relay::Error&) {
    // The restore says what is wrong, before it takes the directory.
    return std::nullopt;
  }
}

std::vector<std::uint64_t> recipe_in(const std::string& directory) {
  const auto written = graph_in(directory);
  if (!written) return {};
  return {relay::detail::decode<std::uint64_t>(written->manifest.values)};
}

/// Early releases gave their graphs no name, and to give one now would take a write.
bool has_a_graph_that_must_stay_unnamed(const std::string& directory) {
  if (directory.empty() || !relay::os::is_read_only(directory)) return false;
  const auto written = graph_in(directory);
  return written && written->name.empty();
}

void put_number(Shelf& shelf, std::uint64_t number) {
  shelf.resize(shelf.size() + sizeof number);
  std::memcpy(&shelf[shelf.size() - sizeof number], &number, sizeof number);
}

void put_text(Shelf& shelf, std::string_view text) {
  put_number(shelf, text.size());
  shelf.insert(shelf.end(), text.begin(), text.end());
}

std::uint64_t take_number(std::span<const char>& rest) {
  std::uint64_t number = 0;
  std::memcpy(&number, rest.data(), sizeof number);
  rest = rest.subspan(sizeof number);
  return number;
}

std::string_view take_text(std::span<const char>& rest) {
  const std::uint64_t size = take_number(rest);
  const std::string_view text{rest.data(), size};
  rest = rest.subspan(size);
  return text;
}

void take_unitig(std::span<const char>& rest, bool is_packed, Segments& unitigs) {
  if (is_packed) {
    const Segment unitig{{rest.data(), rest.size()}};
    unitigs.add(unitig);
    rest = rest.subspan(unitig.record().size());
  } else {
    const std::string_view bases = take_text(rest);
    unitigs.add(bases, take_number(rest));
  }
}

}  // namespace

relay::CheckpointOptions checkpoint_options(const std::string& directory) {
  // The subfolder is where every release has kept the graph.
  relay::CheckpointOptions options{
      .directory = directory, .may_start_afresh = true, .name = "graph", .subfolder = "."};
  // load() compares the reads, so any commit will do, unless the user demands that there is one.
  const char* const demand = std::getenv("RELAY_RESUME");
  if (directory.empty() || demand == nullptr || *demand == '\0')
    options.resume = relay::Resume::any();
  if (has_a_graph_that_must_stay_unnamed(directory)) {
    options.name.clear();
    options.resume = relay::Resume::at_least(1);
  }
  return options;
}

GraphCheckpoint::Form GraphCheckpoint::form_of(std::uint64_t saved, const Recipe& recipe,
                                               bool is_of_cram) const {
  if (saved == hash_of_recipe(recipe, recipe.content, true)) return Form::packed;
  const bool is_first_format = saved == hash_of_recipe(recipe, recipe.ends, false);
  if (!is_first_format && saved != hash_of_recipe(recipe, recipe.content, false)) {
    throw std::runtime_error(
        "the checkpoint is of other reads, or another -k or --min-count. Use another directory");
  }
  // Releases that saved text took any reference whose small sequences had the right names.
  if (is_of_cram) return Form::doubtful;
  if (is_first_format && !settings_.trusts_old_checkpoint) {
    throw std::runtime_error(
        "the checkpoint is of the first format, which knows each input only by its size and 4 KiB "
        "at each end. If you know that the reads are the same, give --trust-old-checkpoint. "
        "Otherwise use another directory");
  }
  return Form::text;
}

std::optional<BuiltGraph> GraphCheckpoint::load(Team& team, const Recipe& recipe, bool is_of_cram) {
  // A restore takes the directory from any job that has it, so a refusal must come before that.
  if (!settings_.checkpoint_directory.empty() && team.job().generation() == 0) {
    std::vector<std::uint64_t> saved;
    if (team.is_lead())
      team.attend_during([&] { saved = recipe_in(settings_.checkpoint_directory); });
    for (const std::uint64_t hash : broadcast(team, saved)) form_of(hash, recipe, is_of_cram);
  }
  Shelves shelves{team, checkpoints_};
  if (shelves.state->phase() == 0) return std::nullopt;
  const Form form = form_of(shelves.recipe, recipe, is_of_cram);
  if (form == Form::doubtful) {
    if (team.is_lead()) {
      print_notice(
          "the checkpoint is from a release that may not have checked the reference of CRAM, so "
          "the reads are counted again");
    }
    return std::nullopt;
  }
  BuiltGraph graph{Segments{recipe.k}, {}, {}};
  for (std::span<const char> rest : shelves.for_unitigs()) {
    while (!rest.empty()) {
      take_unitig(rest, form == Form::packed, graph.unitigs);
      team.tick();
    }
  }
  if (team.is_lead()) {
    std::span<const char> rest = shelves.for_the_lead();
    graph.summary = take_text(rest);
    while (!rest.empty()) {
      const std::uint64_t times = take_number(rest);
      graph.spectrum.add(times, take_number(rest));
    }
  }
  return graph;
}

void GraphCheckpoint::save(Team& team, const Recipe& recipe, const BuiltGraph& graph) {
  Shelves shelves{team, checkpoints_};
  shelves.recipe = hash_of_recipe(recipe, recipe.content, true);
  const std::span<Shelf> own = shelves.for_unitigs();
  Shelf filling;
  for (std::size_t shelf = 0; shelf < own.size(); ++shelf) {
    for (std::size_t index = shelf; index < graph.unitigs.size(); index += own.size()) {
      team.tick();
      const std::string_view record = graph.unitigs[index].record();
      filling.insert(filling.end(), record.begin(), record.end());
    }
    // A copy has no room to spare.
    own[shelf] = filling;
    filling.clear();
  }
  if (team.is_lead()) {
    shelves.for_the_lead().clear();
    put_text(shelves.for_the_lead(), graph.summary);
    for (const auto& [times, kmers] : graph.spectrum.exact_bins()) {
      put_number(shelves.for_the_lead(), times);
      put_number(shelves.for_the_lead(), kmers);
    }
  }
  team.run_state_call([&] { return shelves.state->commit(); });
}

}  // namespace kmer
