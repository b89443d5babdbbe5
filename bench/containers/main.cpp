// Times every call of the containers on one size of input. compare.py runs it beside Python's.
//
//   relay run -n 6 relay-containers --part mailboxes lists
#include <CLI/CLI.hpp>
#include <cstdlib>
#include <iostream>
#include <map>
#include <string>
#include <vector>

#include "command_line.hpp"
#include "containers/trial.hpp"

namespace {

int time_calls(int argc, char** argv) {
  const std::map<std::string, void (*)(bench::Trial&)> parts{
      {"arrays", bench::time_arrays},       {"maps", bench::time_maps},
      {"lists", bench::time_lists},         {"threads", bench::time_threads},
      {"mailboxes", bench::time_mailboxes}, {"steps", bench::time_steps}};

  CLI::App app{"Prints the median and the worst nanoseconds for each call of the containers."};
  std::vector<std::string> chosen{"mailboxes", "arrays", "maps", "lists", "threads", "steps"};
  bench::Trial::Settings settings;
  app.add_option("--part", chosen, "Which calls")
      ->check(CLI::IsMember(parts))
      ->capture_default_str();
  const auto add_count = [&](const char* name, auto& count, const char* help) {
    app.add_option(name, count, help)->check(CLI::PositiveNumber)->capture_default_str();
  };
  add_count("--items", settings.items, "For each thread and phase");
  add_count("--runs", settings.runs, "How often containers are made anew");
  add_count("--rounds", settings.rounds, "How often each is then used");
  add_count("--threads", settings.threads, "Of each process. Only for --part threads");
  try {
    relay::cli::parse(app, argc, argv);
    if (settings.threads > 1 && chosen != std::vector<std::string>{"threads"}) {
      throw CLI::ValidationError("--threads needs --part threads");
    }
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }

  bench::Trial trial{relay::Job::join(), settings};
  for (int run = 0; run < settings.runs; ++run) {
    for (const std::string& part : chosen) parts.at(part)(trial);
  }
  trial.print();
  return EXIT_SUCCESS;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return time_calls(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "relay-containers: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
