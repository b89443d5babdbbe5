#include "settings.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <limits>
#include <nlohmann/json.hpp>

#include "command_line.hpp"
#include "dna/hash.hpp"
#include "dna/kmer.hpp"
#include "output/destination.hpp"
#include "output/names.hpp"
#include "output/part_names.hpp"

namespace kmer {
namespace {

namespace fs = std::filesystem;
using relay::cli::whole_number;

constexpr int usage_error = 2;

constexpr const char* examples = R"(Examples:
  relay-kmer count -k 31 reads.fq.gz --histo reads.histo --plot spectrum.svg
  relay-kmer unitigs -k 31 --min-count 3 a.fq b.fq --clean -o graph.gfa
  relay run -n 16 --nodes 256 ... relay-kmer count reads.fq --dump counts.txt --parts

An output is gzipped if its name ends in .gz, and - is standard output.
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

/// A check for an output that is always written as `content`.
auto refuse_names_of_other_than(Content content) {
  return [content](const std::string& path) -> std::string {
    if (content_named_by(path).value_or(content) == content) return "";
    return fmt::format(
        "{} is named as a {} file, but this output is {}. Is its name missing? If not, end it in "
        "{}, with or without .gz",
        path, format_ending_of(path), content == Content::svg ? "SVG" : "text in two columns",
        content == Content::svg ? ".svg" : ".txt");
  };
}

void add_version_flag(CLI::App& app) {
  app.set_version_flag("--version", "relay-kmer " RELAY_VERSION, "Print the version and exit");
}

void add_common_flags(CLI::App& command, Settings& settings, int least_k) {
  add_version_flag(command);
  command.add_option("READS", settings.reads, "FASTA or FASTQ files, plain or gzipped")
      ->required()
      ->type_name("");
  command.add_option("-k", settings.k, fmt::format("Length of a k-mer, up to {} (31)", max_k))
      ->check(whole_number(least_k, max_k))
      ->each([&settings](const std::string&) { settings.is_k_given = true; });
  command
      .add_option("--histo", settings.histogram_path,
                  "Write the spectrum as `jellyfish histo` does")
      ->check(refuse_empty)
      ->check(refuse_names_of_other_than(Content::table))
      ->type_name("FILE");
  command
      .add_option("--histo-max", settings.histogram_max, "Higher counts share one last bin (10000)")
      ->check(whole_number(1, 1'000'000'000'000'000'000))
      ->needs("--histo")
      ->option_text("N");
  command.add_option("--plot", settings.plot_path, "Draw the spectrum")
      ->check(refuse_empty)
      ->check(refuse_names_of_other_than(Content::svg))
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
  command
      .add_flag("--allow-repeats", settings.may_repeat_reads,
                "Count a file as often as it is given")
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
      ->check(refuse_names_of_other_than(Content::table))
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

/// `given` is the word of --format, or empty.
GraphFormat graph_format_of(const std::string& path, const std::string& given) {
  const GraphFormat wanted = given == "gfa" ? GraphFormat::gfa : GraphFormat::fasta;
  if (names_standard_output(path)) return wanted;
  const std::optional<Content> content = content_named_by(path);
  if (content != Content::fasta && content != Content::gfa) {
    throw CLI::ValidationError(
        fmt::format("-o: {} must end in .fa, .fasta, .fna or .gfa, with or without .gz", path));
  }
  const GraphFormat named = content == Content::gfa ? GraphFormat::gfa : GraphFormat::fasta;
  if (!given.empty() && named != wanted) {
    throw CLI::ValidationError(fmt::format("-o: {} is no name for --format {}", path, given));
  }
  return named;
}

void add_unitigs_command(CLI::App& app, Settings& settings) {
  CLI::App& command = *app.add_subcommand("unitigs", "Build the compacted de Bruijn graph");
  add_common_flags(command, settings, /*least_k=*/2);
  command.add_option("-o,--output", settings.result_path, "FASTA (.fa) or GFA (.gfa)")
      ->check(refuse_empty)
      ->required()
      ->type_name("FILE");
  const CLI::Option* const format =
      command.add_option("--format", "For -o -: fasta or gfa (fasta)")
          ->check(CLI::IsMember({"fasta", "gfa"}))
          ->option_text("NAME");
  const CLI::Option* const min_count = add_min_count(
      command, settings, fmt::format("Leave out rarer k-mers ({})", default_unitig_min_count));
  command.add_flag("--clean", settings.cleans, "Clip weak tips and pop bubbles");
  command
      .add_option("--clean-ratio", settings.clean_ratio,
                  fmt::format("Keep branches with more of their rival's coverage than this ({})",
                              settings.clean_ratio))
      ->needs("--clean")
      ->option_text("R");
  command
      .add_option("--checkpoint", settings.checkpoint_directory,
                  "Save the graph here before cleaning, or go on from the one that is here")
      ->envname("RELAY_CHECKPOINT_DIR")
      ->check(refuse_empty)
      ->type_name("DIR");
  add_running_flags(command, settings);
  command.callback([&settings, min_count, format] {
    settings.command = Command::unitigs;
    settings.graph_format = graph_format_of(settings.result_path, format->as<std::string>());
    settings.is_min_count_given = min_count->count() > 0;
    if (!settings.is_min_count_given) settings.min_count = default_unitig_min_count;
    const bool is_ratio = settings.clean_ratio > 0 && settings.clean_ratio <= 1;
    if (!is_ratio) throw CLI::ValidationError("--clean-ratio: must be above 0, and at most 1");
  });
}

void refuse_misused_standard_output(const Settings& settings) {
  if (settings.outputs_to_print() > 1) {
    throw CLI::ValidationError("only one output can go to standard output (-)");
  }
  if (settings.writes_parts && names_standard_output(settings.result_path)) {
    throw CLI::ValidationError("--parts can't go to standard output (-). Give a file's name");
  }
  if (names_standard_output(settings.checkpoint_directory)) {
    throw CLI::ValidationError("--checkpoint can't go to standard output (-). Give a directory");
  }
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
    const Place output{names_standard_output(path) ? "/dev/stdout" : path};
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

int Settings::outputs_to_print() const {
  const std::array<std::string_view, 3> paths{histogram_path, plot_path, result_path};
  return static_cast<int>(std::ranges::count_if(paths, names_standard_output));
}

std::uint64_t Settings::fingerprint() const {
  const std::string text = fmt::format(
      "{} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {}", static_cast<int>(command),
      reads.size(), k, min_count, sends_updates, resumes_updates, cleans, result_path.empty(),
      static_cast<int>(graph_format), writes_parts, histogram_max, may_repeat_reads, is_k_given,
      is_min_count_given, clean_ratio, names_gzip(result_path), outputs_to_print(),
      checkpoint_directory.empty(), histogram_path.empty(), plot_path.empty(),
      writes_parts ? fs::path{result_path}.filename().string() : "");
  return hash_text(text);
}

std::variant<Settings, EarlyExit> parse_settings(int argc, char** argv) {
  Settings settings;
  CLI::App app{"Counts k-mers and builds de Bruijn graphs, on one host or on many.", "relay-kmer"};
  app.require_subcommand(1)->footer(examples);
  add_version_flag(app);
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
    refuse_misused_standard_output(settings);
    refuse_unlistable_parts(settings);
    refuse_overwriting(settings);
  } catch (const CLI::CallForHelp&) {
    return EarlyExit{0, app.help()};
  } catch (const CLI::CallForVersion& version) {
    return EarlyExit{0, fmt::format("{}\n", version.what())};
  } catch (const CLI::ParseError& error) {
    return EarlyExit{usage_error, fmt::format("{}. See relay-kmer --help", error.what())};
  }
  return settings;
}

}  // namespace kmer
