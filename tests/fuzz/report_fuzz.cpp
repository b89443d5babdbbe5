// `relay report` is given any file. It refuses it with an Error, or makes a page with no script.

#include <sstream>

#include "harness.hpp"
#include "insight/stats_file.hpp"
#include "insight_samples.hpp"
#include "relay/base/error.hpp"
#include "report/page.hpp"

namespace relay::fuzz {

std::vector<Script> seeds() {
  insight::Summary summary{sample_roster(4, 2)};
  summary.add(sample_account(1));
  summary.add(sample_account(4));
  std::ostringstream file;
  insight::write_stats(file, {"job", "<script>", 0, true}, summary);
  const std::string text = file.str();
  const auto bytes = std::as_bytes(std::span{text});
  return {{{0, {bytes.begin(), bytes.end()}}}};
}

void play(Script script) {
  const wire::Bytes& bytes = script.front().bytes;
  std::istringstream file{{reinterpret_cast<const char*>(bytes.data()), bytes.size()}};
  try {
    const std::string page = tool::render_page(tool::read_stats(file));
    require(page.find("<script") == std::string::npos, "the file's text is escaped");
  } catch (const Error&) {
    // The other sound outcome.
  }
}

}  // namespace relay::fuzz
