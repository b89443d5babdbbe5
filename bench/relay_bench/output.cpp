#include "relay_bench/output.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <cstdio>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>

#include "output_path.hpp"

namespace bench {
namespace {

using Json = nlohmann::ordered_json;

std::string counted(std::uint64_t count, std::string_view one, std::string_view many) {
  std::string digits = std::to_string(count);
  for (auto place = std::ssize(digits) - 3; place > 0; place -= 3) digits.insert(place, ",");
  return fmt::format("{} {}", digits, count == 1 ? one : many);
}

std::string in_words(double number) {
  if (number >= 1e9) return fmt::format("{:.2f} billion", number / 1e9);
  if (number >= 1e6) return fmt::format("{:.1f} million", number / 1e6);
  return fmt::format("{:.0f}", number);
}

std::string with_unit(Seconds time) {
  if (time.count() >= 1) return fmt::format("{:.2f} s", time.count());
  if (time.count() >= 1e-3) return fmt::format("{:.2f} ms", time.count() * 1e3);
  return fmt::format("{:.1f} us", time.count() * 1e6);
}

std::string in_mebibytes(std::uint64_t bytes) {
  return fmt::format("{:.1f} MiB", static_cast<double>(bytes) / (1 << 20));
}

double per_second(std::uint64_t count, Seconds duration) {
  return count == 0 ? 0 : static_cast<double>(count) / duration.count();
}

std::string who_pushes(const Settings& settings) {
  if (settings.lone) return "from rank 0";
  if (settings.close_early) return "each or until refused";
  if (settings.batch > 0)
    return "each in rounds of " + counted(settings.batch, "request", "requests");
  return "each";
}

std::string_view work_of(const Settings& settings) {
  return settings.kmers > 0 ? "k-mer" : name_of(settings.work);
}

void print_row(std::string_view label, const std::string& text) {
  fmt::print("  {:<10}{}\n", label, text);
}

void print_table(const Settings& settings, const Outcome& outcome) {
  const Figures& figures = outcome.figures.value();
  print_row("time", with_unit(figures.duration));
  if (settings.epochs > 1) print_row("an epoch", with_unit(figures.duration / settings.epochs));
  if (settings.rounds() > 0) print_row("a round", with_unit(figures.duration / settings.rounds()));
  if (figures.updates > 0 && !settings.lone) {
    print_row("rate", fmt::format("{} updates a second; the busiest target took {:.1f}% of them",
                                  in_words(per_second(figures.updates, figures.duration)),
                                  100.0 * figures.max_intake / figures.updates));
  }
  if (const WaitHistogram& waits = figures.waits; waits.samples() > 0) {
    print_row("wait",
              fmt::format("median {}, 99% within {}, worst {}, of {}",
                          with_unit(waits.quantile(0.5)), with_unit(waits.quantile(0.99)),
                          with_unit(waits.quantile(1)), counted(waits.samples(), "item", "items")));
  }
  print_row("routes", fmt::format("{}, at most {} a process", counted(figures.hops, "hop", "hops"),
                                  counted(figures.max_neighbours, "neighbour", "neighbours")));
  print_row("memory", "at most " + in_mebibytes(figures.max_bytes_per_process) + " a process");
  if (settings.kmers > 0) {
    print_row("tables", fmt::format("{}, in at most {} a process",
                                    counted(figures.table_keys, "k-mer", "k-mers"),
                                    in_mebibytes(figures.max_table_bytes)));
  }
  if (outcome.nodes > 1) print_row("network", in_mebibytes(figures.wire_bytes));
  if (!outcome.lost.empty()) {
    print_row("lost", fmt::format("{} (the phase was {})", fmt::join(outcome.lost, ", "),
                                  settings.resume ? "resumed" : "redone"));
  }
  print_row("verified", figures.verified
                            ? fmt::format("yes: {} arrived exactly once{}",
                                          counted(figures.updates, "update", "updates"),
                                          settings.check_order ? " and in order" : "")
                            : "NO");
}

Json describe(const Outcome& outcome) {
  Json json{{"verified", outcome.is_verified()},
            {"outcome", outcome.figures ? "done" : "failed"},
            {"lost", outcome.lost},
            {"generation", outcome.generation}};
  if (!outcome.reason.empty()) {
    json["reason"] = outcome.reason;
    json["message"] = outcome.message;
  }
  if (outcome.seed) json["seed"] = *outcome.seed;
  return json;
}

Json describe(const Figures& figures, std::uint64_t epochs) {
  Json json{{"seconds", figures.duration.count()},
            {"updates_per_s", per_second(figures.updates, figures.duration)},
            {"max_neighbours", figures.max_neighbours},
            {"max_bytes_per_process", figures.max_bytes_per_process},
            {"wire_bytes", figures.wire_bytes},
            {"updates", figures.updates},
            {"max_intake_per_s", per_second(figures.max_intake, figures.duration)},
            {"seconds_per_epoch", figures.duration.count() / static_cast<double>(epochs)},
            {"hops", figures.hops}};
  if (figures.max_table_bytes > 0) {
    json["table_keys"] = figures.table_keys;
    json["max_table_bytes"] = figures.max_table_bytes;
  }
  if (figures.verified) json["first_push_unix_time"] = unix_time_of(figures.first_push);
  if (const WaitHistogram& waits = figures.waits; waits.samples() > 0) {
    json["wait_samples"] = waits.samples();
    json["wait_median_s"] = Seconds(waits.quantile(0.5)).count();
    json["wait_p99_s"] = Seconds(waits.quantile(0.99)).count();
    json["wait_worst_s"] = Seconds(waits.quantile(1)).count();
  }
  return json;
}

/// A message may quote a host's name or another program's words, which need not be UTF-8.
std::string as_line(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

void print_json(const Settings& settings, const Outcome& outcome) {
  Json json = describe(outcome);
  json.update(describe(outcome.figures.value_or(Figures{}), settings.epochs));
  json.update(Json{{"processes", outcome.processes},
                   {"nodes", outcome.nodes},
                   {"items", settings.items},
                   {"epochs", settings.epochs},
                   {"item_bytes", settings.item_bytes},
                   {"pattern", name_of(settings.pattern)},
                   {"work", work_of(settings)},
                   {"kmers", settings.kmers},
                   {"values", name_of(settings.values)},
                   {"combine", settings.combine},
                   {"resume", settings.resume},
                   {"batch", settings.batch},
                   {"flush", settings.flush},
                   {"close_early", settings.close_early}});
  if (settings.rounds() > 0) {
    json["seconds_per_round"] =
        json["seconds"].get<double>() / static_cast<double>(settings.rounds());
  }
  fmt::print("{}", as_line(json));
}

}  // namespace

void print_notice(std::string_view text) {
  fmt::print(stderr, "relay-bench: {}\n", text);
}

void print_heading(const relay::Job& job, const Settings& settings, std::uint64_t seed) {
  std::FILE* const stream = settings.json ? stderr : stdout;
  fmt::print(stream, "{} on {}, {} of {} bytes {}, {}, {} traffic, {} work, seed {}\n",
             counted(job.size(), "process", "processes"),
             counted(job.node_count(), "node", "nodes"),
             counted(settings.items, "update", "updates"), settings.item_bytes,
             who_pushes(settings), counted(settings.epochs, "epoch", "epochs"),
             name_of(settings.pattern), work_of(settings), seed);
  std::fflush(stream);
}

void print_outcome(const Settings& settings, const Outcome& outcome) {
  if (!outcome.figures) print_notice("failed: " + outcome.message);
  if (settings.json) {
    print_json(settings, outcome);
  } else if (outcome.figures) {
    print_table(settings, outcome);
  }
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
    throw std::runtime_error("could not write the result to standard output");
}

void write_report(const std::filesystem::path& directory, const Outcome& outcome) {
  Json json{{"rank", outcome.rank}};
  json.update(describe(outcome));
  json["unix_time"] = Seconds(outcome.time.time_since_epoch()).count();

  // A process that was named lost and its replacement share a rank, but not a draft.
  const auto draft = directory / fmt::format(".{}.{}.draft", outcome.rank, ::getpid());
  try {
    relay::cli::write_output(draft, as_line(json));
  } catch (const relay::Error& error) {
    throw std::runtime_error(std::string{error.what()} + "; check --report-dir");
  }
  std::filesystem::rename(draft, directory / fmt::format("{}.json", outcome.rank));
}

}  // namespace bench
