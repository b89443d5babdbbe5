#include "settings.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <limits>
#include <nlohmann/json.hpp>

#include "command_line.hpp"
#include "dna/hash.hpp"
#include "dna/kmer.hpp"
#include "output/destination.hpp"
#include "output/part_names.hpp"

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

/// An unset variable in a script must not pass for "no such output", nor swallow the next flag.
std::string refuse_empty(const std::string& path) {
  if (path.size() > 1 && path.starts_with('-')) {
    return fmt::format("a name is missing before {0}. If that is the name, write ./{0}", path);
  }
  return path.empty() ? "the name is empty" : "";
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
      ->check(refuse_empty)
      ->type_name("FILE");
  command
      .add_option("--histo-max", settings.histogram_max, "Higher counts share one last bin (10000)")
      ->check(whole_number(1, 1'000'000'000'000'000'000))
      ->needs("--histo")
      ->option_text("N");
  command.add_option("--plot", settings.plot_path, "Draw the spectrum")
      ->check(refuse_empty)
      ->type_name("FILE.svg");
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
      ->check(refuse_empty)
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
      ->check(refuse_empty)
      ->required()
      ->type_name("FILE");
  const CLI::Option* const min_count = add_min_count(
      command, settings, fmt::format("Leave out rarer k-mers ({})", default_unitig_min_count));
  command.add_flag("--clean", settings.cleans, "Clip tips and pop bubbles");
  command
      .add_option("--checkpoint", settings.checkpoint_directory,
                  "Save the graph here before cleaning, or go on from the one that is here")
      ->check(refuse_empty)
      ->type_name("DIR");
  add_running_flags(command, settings);
  command.callback([&settings, min_count] {
    settings.command = Command::unitigs;
    settings.graph_format = graph_format_of(settings.result_path);
    if (min_count->count() == 0) settings.min_count = default_unitig_min_count;
  });
}

/// The manifest is JSON, and is written only after all the work.
void refuse_unlistable_parts(const Settings& settings) {
  if (!settings.writes_parts) return;
  try {
    nlohmann::json(fs::path{settings.result_path}.filename().string()).dump();
  } catch (const nlohmann::json::type_error&) {
    throw CLI::ValidationError("--parts: the output's name must be UTF-8, for the manifest");
  }
}

/// Files are compared, and not paths, since one folder may be mounted in two places.
struct Place {
  explicit Place(const std::string& given) : path(given), file(FileVersion::at(given)) {
    fs::path destination = given;
    try {
      destination = destination_of(given);
    } catch (const std::runtime_error&) {
      // Whoever opens it says so. Not every process does.
    }
    name = destination.filename();
    folder = FileVersion::at(destination.parent_path());
  }

  bool shares_folder_with(const Place& other) const {
    return folder && other.folder && folder->is_same_file(*other.folder);
  }

  bool is_same_as(const Place& other) const {
    if (file && other.file) return file->is_same_file(*other.file);
    return name == other.name && shares_folder_with(other);
  }

  /// A rename onto one hard link leaves the others as they are.
  bool is_another_link_than(const Place& other) const {
    std::error_code unreachable;
    return (name != other.name || !shares_folder_with(other)) &&
           fs::hard_link_count(path, unreachable) > 1;
  }

  std::string path;
  std::optional<FileVersion> file;
  std::optional<FileVersion> folder;
  std::string name;
};

/// Of any edition and rank, since the parts of an older result are removed.
void refuse_overwriting_by_parts(const std::string& path, const std::vector<Place>& taken) {
  const Place manifest{manifest_name(path)};
  const Place beside{path + ".part"};
  const std::string file = fs::path{path}.filename();
  for (const Place& other : taken) {
    const bool is_part = other.shares_folder_with(beside) && tag_of(file, other.name);
    if (is_part || other.is_same_as(manifest)) {
      throw CLI::ValidationError(fmt::format("--parts would overwrite {}. Rename it", other.path));
    }
  }
}

void refuse_overwriting(const Settings& settings) {
  std::vector<Place> taken(settings.reads.begin(), settings.reads.end());
  for (const auto& path : {settings.histogram_path, settings.plot_path, settings.result_path}) {
    if (path.empty()) continue;
    const Place output{path};
    for (std::size_t index = 0; index < taken.size(); ++index) {
      const bool is_input = index < settings.reads.size();
      if (output.is_same_as(taken[index]) &&
          (is_input || !output.is_another_link_than(taken[index]))) {
        throw CLI::ValidationError(path + " would overwrite an input or another output");
      }
    }
    taken.push_back(output);
  }
  if (const char* const path = std::getenv("RELAY_STATS"); path != nullptr && *path != '\0') {
    const Place statistics{path};
    if (std::ranges::any_of(taken, std::bind_front(&Place::is_same_as, &statistics))) {
      throw CLI::ValidationError(fmt::format(
          "the statistics (--stats, RELAY_STATS) would overwrite {}, an input or an output", path));
    }
    taken.push_back(statistics);
  }
  if (settings.writes_parts && !settings.result_path.empty()) {
    refuse_overwriting_by_parts(settings.result_path, taken);
  }
}

}  // namespace

std::uint64_t Settings::fingerprint() const {
  const std::string text =
      fmt::format("{} {} {} {} {} {} {} {} {} {} {} {} {} {} {}", static_cast<int>(command),
                  reads.size(), k, min_count, sends_updates, resumes_updates, cleans,
                  result_path.empty(), static_cast<int>(graph_format), writes_parts, histogram_max,
                  checkpoint_directory.empty(), histogram_path.empty(), plot_path.empty(),
                  writes_parts ? fs::path{result_path}.filename().string() : "");
  return hash_text(text);
}

std::variant<Settings, EarlyExit> parse_settings(int argc, char** argv) {
  Settings settings;
  CLI::App app{"Counts k-mers and builds de Bruijn graphs, on one host or on many.", "relay-kmer"};
  app.require_subcommand(1)->footer(examples);
  add_count_command(app, settings);
  add_unitigs_command(app, settings);
  // CLI11 would take a name in brackets for a list of names.
  std::vector<std::string> words(argv, argv + argc);
  std::vector<char*> pointers;
  for (std::string& word : words) {
    if (word.starts_with('[') && word.ends_with(']')) word.insert(0, "./");
    pointers.push_back(word.data());
  }
  try {
    relay::cli::parse(app, argc, pointers.data());
    refuse_unlistable_parts(settings);
    refuse_overwriting(settings);
  } catch (const CLI::CallForHelp&) {
    return EarlyExit{0, app.help()};
  } catch (const CLI::ParseError& error) {
    return EarlyExit{usage_error, fmt::format("{}. See relay-kmer --help", error.what())};
  }
  return settings;
}

}  // namespace kmer
