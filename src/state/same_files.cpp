#include "state/same_files.hpp"

#include <algorithm>

#include "api/job_access.hpp"
#include "bootstrap/job_identity.hpp"
#include "bootstrap/late_files.hpp"
#include "bootstrap/program_build.hpp"
#include "os/text.hpp"
#include "state/failing.hpp"

namespace relay::state {
namespace {

using bootstrap::FileReport;
using bootstrap::FileVersions;

struct Verdict {
  FileVersions of_the_job;
  /// The rest is as in FileClash. Reports go by their digests.
  std::string name;
  std::vector<std::uint64_t> misfits;
  bool is_of_newcomers = false;

  static auto fields(auto& self) {
    return std::tie(self.of_the_job, self.name, self.misfits, self.is_of_newcomers);
  }
};

detail::Bytes judge(const MergedReports& merged) {
  std::vector<std::uint64_t> digests;
  std::vector<FileReport> reports;
  for (const std::uint64_t digest : merged.by_rank<std::uint64_t>()) {
    if (std::ranges::find(digests, digest) != digests.end()) continue;
    digests.push_back(digest);
    reports.push_back(detail::decode<FileReport>(merged.text({.topic = digest})));
  }
  const auto clash = bootstrap::find_clash(reports);
  if (!clash) return detail::encode(Verdict{.of_the_job = bootstrap::unite(reports)});
  Verdict verdict{.name = clash->name, .is_of_newcomers = clash->is_of_newcomers};
  for (const std::size_t place : clash->misfits) verdict.misfits.push_back(digests[place]);
  return detail::encode(verdict);
}

std::string complaint_about(const std::string& file) {
  return concat("it has another build of ", file, ". ", bootstrap::advice_on_commands);
}

[[noreturn]] void go_with_the_failure(const Job& job) {
  await_failure(job);
  throw EpochFailed{};
}

/// Returns the job's files.
FileVersions compare(Exchange& exchange) {
  JobAccess access{exchange.job()};
  FileReport own = bootstrap::own_file_report();
  own.is_newcomer = access.first_generation() > 0;
  // Most processes have the same report, which then travels once.
  const detail::Bytes text = detail::encode(own);
  const std::uint64_t digest = bootstrap::digest_of_bytes(text);
  MergedReports reports{detail::encode(digest)};
  reports.add_text({.topic = digest}, text);
  auto verdict = detail::decode<Verdict>(exchange.consult(std::move(reports), judge));
  if (verdict.misfits.empty()) {
    bootstrap::note_comparison(own, verdict.of_the_job);
    return std::move(verdict.of_the_job);
  }
  if (std::ranges::find(verdict.misfits, digest) != verdict.misfits.end()) {
    if (verdict.is_of_newcomers) {
      access.drop_out(complaint_about(verdict.name));
    } else {
      abort_for(access.job, {Reason::misuse, {}, complaint_about(verdict.name)});
    }
  }
  go_with_the_failure(access.job);
}

}  // namespace

void require_same_files(Exchange& exchange) {
  compare(exchange);
}

void require_the_jobs_files(Exchange& exchange, Custody& custody) {
  const FileVersions files = compare(exchange);
  JobAccess access{exchange.job()};
  if (access.first_generation() > 0 && !custody.has_the_jobs_files) {
    if (const auto path = bootstrap::find_other_version(files)) {
      access.drop_out(complaint_about(*path));
      go_with_the_failure(access.job);
    }
  }
  custody.has_the_jobs_files = true;
}

}  // namespace relay::state
