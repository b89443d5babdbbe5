#include "leaving/same_files.hpp"

#include <algorithm>
#include <iterator>

#include "api/job_access.hpp"
#include "bootstrap/job_identity.hpp"
#include "bootstrap/late_files.hpp"
#include "os/text.hpp"
#include "relay/collectives/collectives.hpp"
#include "state/failing.hpp"

namespace relay::state {
namespace {

using bootstrap::LateFiles;

std::string as_text(const LateFiles& files) {
  return std::string{std::string_view{detail::encode(files)}};
}

struct Unite {
  void operator()(std::string& all, const std::string& more) const {
    LateFiles both;
    std::ranges::set_union(detail::decode<LateFiles>(all), detail::decode<LateFiles>(more),
                           std::back_inserter(both));
    all = as_text(both);
  }
};

LateFiles files_of_all(Exchange& exchange) {
  const LateFiles own = bootstrap::known_late_files();
  std::uint64_t count = own.size();
  exchange.add_up_words(std::as_writable_bytes(std::span{&count, 1}));
  if (count == 0) return {};
  const auto all = Collectives{exchange.job()}.all_reduce(as_text(own), Unite{});
  if (!all) throw EpochFailed{};
  return detail::decode<LateFiles>(*all);
}

}  // namespace

void require_same_files(Exchange& exchange, Custody& custody) {
  const LateFiles files = files_of_all(exchange);
  JobAccess access{exchange.job()};
  if (access.first_generation() > 0 && !custody.has_the_jobs_files) {
    if (const auto path = bootstrap::find_other_version(files)) {
      access.drop_out(
          concat("it has another build of ", *path, ". ", bootstrap::advice_on_commands));
      await_failure(exchange.job());
      throw EpochFailed{};
    }
  }
  custody.has_the_jobs_files = true;
  bootstrap::note_late_files(files);
}

}  // namespace relay::state
