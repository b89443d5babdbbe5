#include "settings.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <limits>
#include <nlohmann/json.hpp>
#include <utility>

#include "clashes.hpp"
#include "command_line.hpp"
#include "dna/hash.hpp"
#include "dna/kmer.hpp"
#include "libraries.hpp"
#include "os/environment.hpp"
#include "output/names.hpp"
#include "reads/line_reader.hpp"

namespace kmer {
namespace {

namespace fs = std::filesystem;
using relay::cli::whole_number;

constexpr int usage_error = 2;

constexpr const char* examples = R"(Examples:
  relay-kmer count -k 31 reads.fq.gz --histo reads.histo --plot spectrum.svg
  relay-kmer count -k 63 reads.bam @more.txt --min-count 2 --dump counts.kff
  relay-kmer unitigs -k 31 --min-count 3 a.fq b.fq --clean -o graph.gfa
  relay run -n 16 --nodes 256 ... relay-kmer count reads.fq --dump counts.txt --parts

An output is gzipped if its name ends in .gz, and - is standard output.
Alone, it runs on the cores of this host. If processes are lost, the others redo the work.)";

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
  command
      .add_option("READS", settings.reads,
                  "FASTA, FASTQ, SAM, BAM or CRAM, - for standard input, or @LIST")
      ->required()
      ->type_name("");
  command.add_option("--reference", settings.reference, "What a CRAM file was aligned to")
      ->check(refuse_empty)
      ->type_name("FASTA");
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
  command
      .add_flag("--allow-no-end-block", settings.may_lack_end_block,
                "Take BGZF text without one for whole, as from bcl2fastq")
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

void add_min_count(CLI::App& command, Settings& settings, const std::string& help) {
  command.add_option("--min-count", settings.min_count, help)
      ->check(whole_number(1, 1'000'000'000))
      ->option_text("N");
}

void refuse_impossible_dump(const Settings& settings) {
  const bool is_kff = content_named_by(settings.result_path) == Content::kff;
  if (settings.max_count < settings.min_count) {
    throw CLI::ValidationError("--max-count is below --min-count, so the dump would be empty");
  }
  if (is_kff && settings.sorts) {
    throw CLI::ValidationError("--sorted is for a dump in text. KFF always has sorted sections");
  }
  if (settings.writes_parts && (is_kff || settings.sorts)) {
    throw CLI::ValidationError("KFF and a sorted dump are single files. Leave out --parts");
  }
}

/// Without its own --resume, `count` is a program without a State, to which that means nothing.
void refuse_demand_to_resume(const Settings& settings) {
  const std::string demand = relay::os::text_from_environment("RELAY_RESUME").value_or("any");
  if (!settings.resumes_updates || demand == "any") return;
  throw CLI::ValidationError(
      "count commits only in memory, so there is nothing for the launcher's --resume to go on "
      "from. Leave that out, or unset RELAY_RESUME");
}

void add_count_command(CLI::App& app, Settings& settings) {
  CLI::App& command = *app.add_subcommand("count", "Count k-mers exactly");
  add_common_flags(command, settings, /*least_k=*/1);
  command
      .add_option("--dump", settings.result_path,
                  "Write the lines of `jellyfish dump -c`, or KFF (.kff)")
      ->check(refuse_empty)
      ->check([](const std::string& path) {
        return content_named_by(path) == Content::kff
                   ? ""
                   : refuse_names_of_other_than(Content::table)(path);
      })
      ->type_name("FILE");
  add_min_count(command, settings, "Leave rarer k-mers out of the dump (1)");
  command
      .add_option("--max-count", settings.max_count, "Leave more frequent k-mers out of the dump")
      ->check(whole_number(1, 1'000'000'000'000'000'000))
      ->needs("--dump")
      ->option_text("N");
  command.add_flag("--sorted", settings.sorts, "Sort the lines of the dump")->needs("--dump");
  command.add_flag_callback(
      "--forward", [&settings] { settings.strands = Strands::forward; },
      "Count each k-mer as it was read, apart from its reverse complement");
  CLI::Option* const updates =
      command.add_flag("--updates", settings.sends_updates,
                       "Send a 16-byte update for each k-mer, not super-k-mers");
  command
      .add_flag("--resume", settings.resumes_updates,
                "Keep the counters through a loss, at twice the memory")
      ->needs(updates);
  add_running_flags(command, settings);
  command.callback([&settings] {
    // The option of `unitigs` reads its variable for either command, and only a graph goes there.
    settings.ignores_directory = !std::exchange(settings.checkpoint_directory, {}).empty();
    refuse_demand_to_resume(settings);
    refuse_impossible_dump(settings);
  });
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
  add_min_count(command, settings,
                "Required. Leave out rarer k-mers: 2 for reads, 1 for assemblies");
  command.add_flag("--clean", settings.cleans, "Clip weak tips and pop bubbles");
  command
      .add_option("--clean-ratio", settings.clean_ratio,
                  fmt::format("Keep branches with more of their rival's coverage than this ({})",
                              settings.clean_ratio))
      ->needs("--clean")
      ->option_text("R");
  command.add_option("--tip-length", settings.tip_kmers, "Keep tips of more k-mers than this (2k)")
      ->check(whole_number(0, 1'000'000'000))
      ->needs("--clean")
      ->option_text("N");
  command
      .add_option("--bubble-length", settings.bubble_kmers,
                  "The same for bubbles, so 0 keeps all (2k)")
      ->check(whole_number(0, 1'000'000'000))
      ->needs("--clean")
      ->option_text("N");
  command
      .add_option("--checkpoint", settings.checkpoint_directory,
                  "Save the graph here before cleaning, or go on from the one that is here")
      ->envname("RELAY_CHECKPOINT_DIR")
      ->check(refuse_empty)
      ->check(relay::cli::directory_for_commits())
      ->type_name("DIR");
  command.add_flag("--trust-old-checkpoint", settings.trusts_old_checkpoint,
                   "Take one of the first format to be of these reads");
  add_running_flags(command, settings);
  command.callback([&settings, format] {
    settings.command = Command::unitigs;
    settings.graph_format = graph_format_of(settings.result_path, format->as<std::string>());
    const bool is_ratio = settings.clean_ratio > 0 && settings.clean_ratio <= 1;
    if (!is_ratio) throw CLI::ValidationError("--clean-ratio: must be above 0, and at most 1");
  });
}

/// Nothing in a file tells genes from reads, so any default would be wrong for one of them.
void require_min_count(const CLI::App& unitigs) {
  if (!unitigs.parsed() || unitigs.count("--min-count") > 0) return;
  throw CLI::ValidationError(
      "unitigs needs --min-count. Give 2 or more for reads, in which a k-mer that occurs once is "
      "usually an error, and 1 for assemblies, genomes or genes");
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

/// Every process reads a list for itself, so a pipe will not do.
void append_listed(const std::string& list, std::vector<std::string>& names) {
  std::error_code unreachable;
  std::ifstream file;
  if (fs::is_regular_file(list, unreachable)) file.open(list);
  const std::size_t earlier = names.size();
  for (std::string line; std::getline(file, line);) {
    line = std::string{without_byte_order_mark(line)};
    if (line.find('\0') != std::string::npos || line.starts_with('>') || line.starts_with('@')) {
      throw CLI::ValidationError(
          fmt::format("@{0} is no list of names in UTF-8. If it holds reads, write {0}", list));
    }
    if (CLI::detail::trim(line).find('\r') != std::string::npos) {
      throw CLI::ValidationError(fmt::format(
          "@{}: a line ends in a carriage return alone. Convert the ends to LF or CRLF", list));
    }
    if (!line.empty()) names.push_back(line);
  }
  if (file.eof() && names.size() > earlier) return;
  throw CLI::ValidationError(fmt::format(
      "@{0}: {0} must be a readable file with a name on each line. If the name of the reads begins "
      "with @, write ./@{0}",
      list));
}

void expand_lists(Settings& settings) {
  for (const std::string& word : std::exchange(settings.reads, {})) {
    if (word.starts_with('@')) {
      append_listed(settings.lists.emplace_back(word.substr(1)), settings.reads);
    } else {
      settings.reads.push_back(word);
    }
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
      may_lack_end_block, clean_ratio, names_gzip(result_path), outputs_to_print(),
      checkpoint_directory.empty(), histogram_path.empty(), plot_path.empty(),
      writes_parts ? fs::path{result_path}.filename().string() : "");
  return hash_text(fmt::format("{} {} {} {} {} {} {} {}", text, trusts_old_checkpoint, max_count,
                               static_cast<int>(strands), sorts,
                               content_named_by(result_path) == Content::kff,
                               tip_kmers.value_or(2 * k), bubble_kmers.value_or(2 * k)));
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
    expand_lists(settings);
    refuse_misused_standard_output(settings);
    refuse_unlistable_parts(settings);
    refuse_overwriting(settings);
    require_min_count(*app.get_subcommand("unitigs"));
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
