#include "status/status_command.hpp"

#include <fmt/core.h>

#include <memory>

#include "status/digest.hpp"
#include "status/status_text.hpp"

namespace relay::tool {
namespace {

constexpr const char* footer =
    "Run it on any host of the job, as the user who started the job. It calls every process\n"
    "twice, and works out rates from the difference. It does not need `relay run`.";

struct Request {
  std::optional<int> process_id;
  double interval_s = 1;
  std::optional<double> wait_s;
  std::size_t top = 5;
  /// Output for scripts, with no gain to measure. It is off because the default is for people. No
  /// journal entry; see docs/observing.md.
  bool json = false;
};

Duration duration_of(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>{seconds});
}

void show_job(const LocalJob& job, const Request& request) {
  SurveyTerms terms{.interval = duration_of(request.interval_s)};
  if (request.wait_s) terms.patience = duration_of(*request.wait_s);

  Json status{{"job", job.name}, {"program", job.program}};
  status.update(digest(survey(job, terms), request.top));
  constexpr auto lenient = Json::error_handler_t::replace;
  fmt::print("{}",
             request.json ? status.dump(-1, ' ', false, lenient) + '\n' : status_text(status));
}

void show_status(const Request& request) {
  os::raise_descriptor_limit();
  const std::vector<LocalJob> jobs = find_local_jobs(request.process_id);
  for (const LocalJob& job : jobs) {
    if (!request.json && &job != &jobs.front()) fmt::print("\n");
    show_job(job, request);
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  CLI::App* const command = app.add_subcommand("status", "Ask a running job what it is doing");
  command->footer(footer);
  const auto request = std::make_shared<Request>();
  const auto seconds = CLI::Range(0.01, 86400.0).description("");
  command
      ->add_option("--pid", request->process_id,
                   "One of the job's processes, or its launcher, if you have several jobs here")
      ->option_text("PID");
  command->add_option("--interval", request->interval_s, "Measure rates over this long (1)")
      ->option_text("SECONDS")
      ->check(seconds);
  command
      ->add_option("--wait", request->wait_s,
                   "How long a process has to answer (2, and 0.002 more for each process)")
      ->option_text("SECONDS")
      ->check(seconds);
  command->add_option("--top", request->top, "How many queues and targets to list (5)")
      ->option_text("N");
  command->add_flag("--json", request->json, "Print one line of JSON for each job");
  command->callback([request] { show_status(*request); });
}

}  // namespace relay::tool
