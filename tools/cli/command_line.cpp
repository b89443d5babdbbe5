#include "command_line.hpp"

#include <string>
#include <type_traits>

#include "bootstrap/launch.hpp"
#include "bootstrap/ticket.hpp"
#include "os/numbers.hpp"
#include "os/text.hpp"
#include "os/url.hpp"
#include "relay/base/error.hpp"

namespace relay::cli {
namespace {

std::string refusal(const std::string& text, const std::string& expected) {
  return concat("must be ", expected, ", not ", text);
}

/// The option's own checks run between these two. They see no leading zeros, and their messages,
/// which can say more, come first.
template <typename Number>
void read_as(CLI::Option& option, const char* expected) {
  if constexpr (std::is_integral_v<Number>) {
    option.transform([](const std::string& text) {
      const auto number = os::parse_number<Number>(text);
      return number ? std::to_string(*number) : text;
    });
  }
  option.check([expected](const std::string& text) {
    return os::parse_number<Number>(text) ? "" : refusal(text, expected);
  });
}

/// In `--key-file "$KEY"`, an empty value is a mistake, and no wish to do without.
std::string refusal_of_empty(const std::string& text) {
  return text.empty() ? "is empty. Give it a value, or leave it out" : "";
}

void check_values(CLI::App& app) {
  for (CLI::Option* const option : app.get_options()) {
    if (!option->get_positional() && option->get_expected_min() > 0)
      option->check(refusal_of_empty);
    // Descriptions of checks follow the colon.
    const std::string described = option->get_type_name();
    const std::string type = described.substr(0, described.find(':'));
    if (type == "INT") read_as<std::int64_t>(*option, "a whole decimal number");
    if (type == "UINT") read_as<std::uint64_t>(*option, "a whole decimal number, 0 or more");
    if (type == "FLOAT") read_as<double>(*option, "a decimal number");
  }
  const auto all = [](CLI::App*) { return true; };
  for (CLI::App* const command : app.get_subcommands(all)) check_values(*command);
}

}  // namespace

void parse(CLI::App& app, int argc, char** argv) {
  check_values(app);
  app.parse(argc, argv);
}

bool speaks_for_host() {
  try {
    if (const auto ticket = bootstrap::Ticket::from_environment()) return ticket->serial == 0;
    const auto launch = bootstrap::Launch::from_environment();
    return !launch || launch->is_first_on_host;
  } catch (const MisuseError&) {
    // That is for join() to report. Help and the version need no job.
    return true;
  }
}

CLI::Validator whole_number(std::int64_t least, std::int64_t most) {
  const auto check = [=](const std::string& text) -> std::string {
    const auto number = os::parse_number<std::int64_t>(text);
    if (number && *number >= least && *number <= most) return {};
    return refusal(text, concat("a whole number from ", least, " to ", most));
  };
  return {check, ""};
}

CLI::Validator bytes() {
  const auto expand = [](std::string& text) -> std::string {
    const auto count = os::parse_bytes(text);
    if (!count) return refusal(text, os::bytes_expected);
    text = std::to_string(*count);
    return {};
  };
  return {expand, ""};
}

CLI::Validator directory_for_commits() {
  const auto check = [](const std::string& text) -> std::string {
    try {
      os::refuse_url_for_commits(text);
      return {};
    } catch (const MisuseError& error) {
      return error.what();
    }
  };
  return {check, ""};
}

}  // namespace relay::cli
