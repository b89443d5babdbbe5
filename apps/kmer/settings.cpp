#include "settings.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <filesystem>
#include <limits>
#include <regex>

#include "command_line.hpp"
#include "dna/hash.hpp"
#include "dna/kmer.hpp"

namespace kmer {
namespace {

namespace fs = std::filesystem;
using relay::cli::whole_number;

constexpr int usage_error = 2;
constexpr std::uint64_t default_unitig_min_count = 2;

constexpr const char* examples = R"(Examples:
  relay-kmer count -k 31 reads.fq.gz --histo reads.histo --plot spectrum.svg
  relay-kmer unitigs -k 31 --min-count 3 a.fq b.fq --clean -o graph.gfa
  relay run -n 16 --nodes 256 ... relay-kmer count reads.fq --dump counts.txt --parts

Alone, it runs on all cores of this host. If processes are lost, the others redo the work.)";

Drill parse_drill(const std::string& text) {
  const std::size_t at = text.find('@');
  const auto name = std::ranges::find(step_names, text.substr(at + 1));
  const std::string rank = text.substr(0, at);
  const bool is_rank = whole_number(0, std::numeric_limits<relay::Rank>::max())(rank).empty();
  if (!is_rank || name == step_names.end()) {
    throw CLI::ValidationError(fmt::format("--kill: give RANK@STEP, where STEP is one of {}",
                                           fmt::join(step_names, ", ")));
  }
  return {std::stoi(rank), static_cast<Step>(name - step_names.begin())};
}

void add_common_flags(CLI::App& command, Settings& settings, int least_k) {
  command.add_option("READS", settings.reads, "FASTA or FASTQ files, plain or gzipped")
      ->required()
      ->type_name("");
  command.add_option("-k", settings.k, fmt::format("Length of a k-mer, up to {} (31)", max_k))
      ->check(whole_number(least_k, max_k));
  command
      .add_option("--histo", settings.histogram_path,
                  "Write the spectrum as `jellyfish histo` does")
      ->type_name("FILE");
  command
      .add_option("--histo-max", settings.histogram_max, "Higher counts share one last bin (10000)")
      ->check(whole_number(1, 1'000'000'000'000'000'000))
      ->needs("--histo")
      ->option_text("N");
  command.add_option("--plot", settings.plot_path, "Draw the spectrum")->type_name("FILE.svg");
}

void add_running_flags(CLI::App& command, Settings& settings) {
  const std::string group = "Running";
  const auto add_drills = [&settings](const std::vector<std::string>& drills) {
    for (const std::string& drill : drills) settings.drills.push_back(parse_drill(drill));
  };
  command.add_flag("--parts", settings.writes_parts, "Write one part a process, and FILE.manifest")
      ->group(group);
  command.add_flag("--force", settings.may_replace_reads, "Replace files that look like reads")
      ->group(group);
  command.add_option("-n,--processes", settings.processes, "When started alone (one a core)")
      ->check(whole_number(1, 4096))
      ->group(group);
  command.add_option("--max-memory", settings.max_memory_bytes, "For each process, such as 2G")
      ->transform(relay::cli::bytes())
      ->type_name("BYTES")
      ->group(group);
  command.add_flag("-q,--quiet", settings.is_quiet, "No progress and no summary")->group(group);
  command
      .add_option_function<std::vector<std::string>>("--kill", add_drills,
                                                     "A drill: that process dies in that step")
      ->allow_extra_args(false)
      ->type_name("RANK@STEP")
      ->group(group);
}

CLI::Option* add_min_count(CLI::App& command, Settings& settings, const std::string& help) {
  return command.add_option("--min-count", settings.min_count, help)
      ->check(whole_number(1, 1'000'000'000))
      ->option_text("N");
}

void add_count_command(CLI::App& app, Settings& settings) {
  CLI::App& command = *app.add_subcommand("count", "Count canonical k-mers exactly");
  add_common_flags(command, settings, /*least_k=*/1);
  command.add_option("--dump", settings.result_path, "Write the lines of `jellyfish dump -c`")
      ->type_name("FILE");
  add_min_count(command, settings, "Leave rarer k-mers out of the dump (1)");
  CLI::Option* const updates =
      command.add_flag("--updates", settings.sends_updates,
                       "Send a 16-byte update for each k-mer, not super-k-mers");
  command
      .add_flag("--resume", settings.resumes_updates,
                "Keep the counters through a loss, at twice the memory")
      ->needs(updates);
  add_running_flags(command, settings);
}

GraphFormat graph_format_of(const fs::path& path) {
  const std::string ending = CLI::detail::to_lower(path.extension().string());
  if (ending == ".gfa") return GraphFormat::gfa;
  if (ending == ".fa" || ending == ".fasta" || ending == ".fna") return GraphFormat::fasta;
  throw CLI::ValidationError(
      fmt::format("-o: {} must end in .fa, .fasta, .fna or .gfa", path.string()));
}

void add_unitigs_command(CLI::App& app, Settings& settings) {
  CLI::App& command = *app.add_subcommand("unitigs", "Build the compacted de Bruijn graph");
  add_common_flags(command, settings, /*least_k=*/2);
  command.add_option("-o,--output", settings.result_path, "FASTA (.fa) or GFA (.gfa)")
      ->required()
      ->type_name("FILE");
  const CLI::Option* const min_count = add_min_count(
      command, settings, fmt::format("Leave out rarer k-mers ({})", default_unitig_min_count));
  command.add_flag("--clean", settings.cleans, "Clip tips and pop bubbles");
  command
      .add_option("--checkpoint", settings.checkpoint_directory,
                  "Save the graph here before cleaning, or go on from the one that is here")
      ->type_name("DIR");
  add_running_flags(command, settings);
  command.callback([&settings, min_count] {
    settings.command = Command::unitigs;
    settings.graph_format = graph_format_of(settings.result_path);
    if (min_count->count() == 0) settings.min_count = default_unitig_min_count;
  });
}

fs::path identity_of(const std::string& path) {
  std::error_code unreadable;
  const fs::path resolved = fs::weakly_canonical(fs::current_path() / path, unreadable);
  return unreadable ? fs::path{path} : resolved;
}

/// Of any generation and rank, since those are not yet known.
void refuse_overwriting_by_parts(const std::string& path, const std::vector<fs::path>& taken) {
  const std::string stem = identity_of(path + ".").string();
  const std::regex ending{R"(manifest|g\d+\.part\d+)"};
  for (const fs::path& other : taken) {
    const std::string file = other.string();
    if (file.starts_with(stem) && std::regex_match(file.substr(stem.size()), ending)) {
      throw CLI::ValidationError(fmt::format("--parts would overwrite {}. Rename it", file));
    }
  }
}

void refuse_overwriting(const Settings& settings) {
  std::vector<fs::path> taken;
  for (const std::string& path : settings.reads) taken.push_back(identity_of(path));
  for (const auto& path : {settings.histogram_path, settings.plot_path, settings.result_path}) {
    if (path.empty()) continue;
    if (std::ranges::count(taken, identity_of(path)) > 0) {
      throw CLI::ValidationError(path + " would overwrite an input or another output");
    }
    taken.push_back(identity_of(path));
  }
  if (settings.writes_parts && !settings.result_path.empty()) {
    refuse_overwriting_by_parts(settings.result_path, taken);
  }
}

}  // namespace

std::uint64_t Settings::fingerprint() const {
  const std::string text = fmt::format(
      "{} {} {} {} {} {} {} {} {} {} {} {}", static_cast<int>(command), reads.size(), k, min_count,
      sends_updates, resumes_updates, cleans, result_path.empty(), static_cast<int>(graph_format),
      writes_parts, histogram_max, checkpoint_directory.empty());
  return hash_text(text);
}

std::variant<Settings, EarlyExit> parse_settings(int argc, char** argv) {
  Settings settings;
  CLI::App app{"Counts k-mers and builds de Bruijn graphs, on one host or on many.", "relay-kmer"};
  app.require_subcommand(1)->footer(examples);
  add_count_command(app, settings);
  add_unitigs_command(app, settings);
  try {
    relay::cli::parse(app, argc, argv);
    refuse_overwriting(settings);
  } catch (const CLI::CallForHelp&) {
    return EarlyExit{0, app.help()};
  } catch (const CLI::ParseError& error) {
    return EarlyExit{usage_error, fmt::format("{}. See relay-kmer --help", error.what())};
  }
  return settings;
}

}  // namespace kmer
