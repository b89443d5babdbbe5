#include "inspect/inspect_command.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "inspect/verification.hpp"
#include "os/cores.hpp"
#include "os/encryption_key.hpp"
#include "quantities.hpp"
#include "relay/updates/detail/registration.hpp"

namespace relay::tool {
namespace {

using Json = nlohmann::ordered_json;

/// Each holds a part, which took a whole process of the job.
constexpr std::size_t most_threads_by_default = 8;

constexpr const char* footer =
    "It reads every byte of each last commit, and changes nothing. The exit code is 0 only if all\n"
    "of them are sound. Half a phase is sound, and is shown as such.";

struct Request {
  std::filesystem::path directory;
  /// It then takes no time however large the commits are. It is off because damage would go unseen.
  /// Turn it on just to look. See journal/2101-results-without-a-job.md.
  bool only_lists = false;
  std::size_t threads = std::min(os::allowed_cores().size(), most_threads_by_default);
  /// Output for scripts, with no gain to measure. It is off because the default is for people.
  bool json = false;
};

Json describe(const results::CommitReader& commit, const Request& request) {
  const Verification found = request.only_lists ? Verification{} : verify(commit, request.threads);
  Json containers = Json::array();
  for (const ContainerInfo& container : commit.containers()) {
    const auto entries = found.entries.find(container.number);
    containers.push_back(
        {{"number", container.number},
         {"name", container.name},
         {"type", container.type},
         {"operation", container.operation},
         {"bytes", container.bytes},
         {"entries", entries == found.entries.end() ? Json{} : Json(entries->second)}});
  }
  return {{"format", commit.written().format},
          {"phases", commit.written().manifest.phases},
          {"has_half_a_phase", commit.has_half_a_phase()},
          {"progress", commit.progress()},
          {"parts", commit.parts()},
          {"containers", containers},
          {"faults", found.faults}};
}

Json inspect(const std::filesystem::path& folder, const Request& request) {
  Json report{{"folder", folder.string()}};
  try {
    report.update(describe(results::CommitReader{folder}, request));
  } catch (const Error& error) {
    report["faults"] = Json::array({error.what()});
  }
  report["is_verified"] = !request.only_lists && report["faults"].empty();
  return report;
}

/// A commit has the name of a struct or an enum as the ABI spells it, in front of a brace.
std::string with_plain_names(std::string_view type) {
  std::string text;
  for (std::size_t brace = 0; (brace = type.find('{')) != std::string_view::npos;) {
    const std::size_t name = type.find_last_of(" <", brace) + 1;
    text.append(type.substr(0, name));
    text += detail::demangled(std::string{type.substr(name, brace - name)}) + '{';
    type.remove_prefix(brace + 1);
  }
  return text.append(type);
}

void print_containers(const Json& containers) {
  std::size_t width = 4;
  for (const Json& container : containers)
    width = std::max(width, container["name"].get<std::string>().size());
  constexpr const char* row = "  {:>6}  {:<{}}  {:>14}  {:>8}  {}\n";
  fmt::print(row, "number", "name", width, "entries", "on disk", "type");
  for (const Json& container : containers) {
    const std::string name = container["name"];
    const std::string type = with_plain_names(container["type"].get<std::string>());
    const std::string operation = container["operation"];
    fmt::print(
        row, container["number"].dump(), name.empty() ? "-" : name, width,
        container["entries"].is_null() ? "-" : container["entries"].dump(),
        quantity(container["bytes"], "B"),
        (type.empty() ? "not recorded" : type) + (operation.empty() ? "" : ", " + operation));
  }
}

void print_report(const Json& report) {
  fmt::print("{}", report["folder"].get<std::string>());
  if (report.contains("containers")) {
    fmt::print(": {}. Format {}, in {}\n", report["progress"].get<std::string>(),
               report["format"].dump(), counted(report["parts"], "part", "parts"));
    print_containers(report["containers"]);
  } else {
    fmt::print("\n");
  }
  for (const Json& fault : report["faults"]) fmt::print("  fault: {}\n", fault.get<std::string>());
  if (report["faults"].empty())
    fmt::print("  {}\n", report["is_verified"] ? "verified" : "not verified");
}

void inspect_all(const Request& request) {
  const auto folders = results::folders_with_commits(request.directory);
  std::size_t faulty = 0;
  for (const std::filesystem::path& folder : folders) {
    const Json report = inspect(folder, request);
    faulty += report["faults"].empty() ? 0 : 1;
    if (request.json) {
      fmt::print("{}\n", report.dump(-1, ' ', false, Json::error_handler_t::replace));
    } else {
      if (folder != folders.front()) fmt::print("\n");
      print_report(report);
    }
  }
  if (faulty == 0) return;
  // So that the error comes last.
  static_cast<void>(std::fflush(stdout));
  throw Error(fmt::format("{} in {} did not pass", counted(faulty, "commit", "commits"),
                          request.directory.string()));
}

}  // namespace

void add_inspect_command(CLI::App& app) {
  CLI::App* const command =
      app.add_subcommand("inspect", "List and verify what a directory of commits holds");
  command->footer(footer);
  const auto request = std::make_shared<Request>();
  command->add_option("DIRECTORY", request->directory, "As for relay run --checkpoint-dir")
      ->required();
  command->add_flag("--no-verify", request->only_lists, "Read only the manifests");
  command->add_option("--threads", request->threads, "Parts to read at once (the cores, up to 8)")
      ->option_text("N")
      ->check(CLI::Range(1, 1024).description(""));
  command
      ->add_option_function<std::string>(
          "--key-file",
          [](const std::string& path) { ::setenv(os::key_file_variable, path.c_str(), 1); },
          "RELAY_KEY_FILE: the key that the commits were encrypted with")
      ->type_name("FILE");
  command->add_flag("--json", request->json, "Print one line of JSON for each commit");
  command->callback([request] { inspect_all(*request); });
}

}  // namespace relay::tool
