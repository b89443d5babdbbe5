// The `relay` program. Each subcommand has a folder, starts in its *_command.cpp, and throws if it
// fails. Only `relay run` has an exit code to pass on.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <cstdlib>
#include <exception>

#include "agent/side_process.hpp"
#include "channel/handshake.hpp"
#include "command_line.hpp"
#include "inspect/inspect_command.hpp"
#include "order/order_commands.hpp"
#include "os/descriptor.hpp"
#include "plan/plan_command.hpp"
#include "report/report_command.hpp"
#include "run/run_command.hpp"
#include "status/status_command.hpp"

int main(int argc, char** argv) {
  CLI::App app{"Starts, watches and explains jobs that use Relay.", "relay"};
  app.set_version_flag("--version",
                       fmt::format("relay {} (protocol {})", RELAY_VERSION, relay::protocol_name));
  app.require_subcommand(1);
  int exit_code = EXIT_SUCCESS;
  relay::tool::add_run_command(app, exit_code, {argv, argv + argc});
  relay::tool::add_plan_command(app);
  relay::tool::add_status_command(app);
  relay::tool::add_order_commands(app);
  relay::tool::add_report_command(app);
  relay::tool::add_inspect_command(app);
  // Not for people: see RELAY_AGENT in docs/launchers.md.
  app.add_subcommand("agent")->group("")->callback([&] { exit_code = relay::run_side_process(); });

  try {
    relay::cli::parse(app, argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
      relay::os::throw_system_error("write the standard output");
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "relay: {}\n", error.what());
    return EXIT_FAILURE;
  }
  return exit_code;
}
