#include "membership/report_forwarder.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

/// A round costs a message for each agent. So among many they are further apart, and ever more so
/// while reports trickle in.
constexpr Duration gathering_time_per_agent = 75us;

}  // namespace

std::optional<Receipt> ReportForwarder::step(Time now) {
  std::optional<Receipt> own;
  if (round_ && is_over(*round_, now)) {
    own = give_receipts(*round_, now);
    round_.reset();
  }
  if (!round_ && !waiting_.empty() && now >= next_round_) start_round(now);
  deadline_ = round_ ? round_->ends_by : waiting_.empty() ? never : next_round_;
  return own;
}

void ReportForwarder::repeat_to(int agent, Time now) {
  if (!forwarded_.empty()) colleagues_.send(agent, digest_of(forwarded_), now);
}

/// Most reports are alike, so a digest is far shorter than they are together.
Digest ReportForwarder::digest_of(const AgentSet& authors) const {
  Digest digest;
  for (const int author : authors.ranks()) {
    const Report& report = reports_[author];
    // Its farewell goes to all.
    if (report.has_left) continue;
    auto entry = std::ranges::find(digest.entries, report, &Digest::Entry::report);
    if (entry == digest.entries.end()) entry = digest.entries.insert(entry, {.report = report});
    entry->authors.insert(author);
  }
  return digest;
}

void ReportForwarder::start_round(Time now) {
  const int agents = colleagues_.count();
  AgentSet others = colleagues_.everyone();
  others.erase(colleagues_.self());
  for (int agent = 0; agent < agents; ++agent) {
    if (reports_[agent].has_left) others.erase(agent);
  }
  forwarded_.merge(waiting_);
  round_ = {.digest = digest_of(std::exchange(waiting_, {})),
            .missed = others,
            .ends_by = now + longest_round(agents) + 2 * colleagues_.latency_of(others)};
  gathering_time_ =
      std::min(gathering_time_ + agents * gathering_time_per_agent, longest_round(agents));
  next_round_ = now + gathering_time_;
  colleagues_.send(others, round_->digest, now);
}

bool ReportForwarder::is_over(Round& round, Time now) const {
  bool is_any_expected = false;
  for (const int agent : round.missed.ranks()) {
    const PeerStatus& status = colleagues_.status_of(agent);
    if (status.is_told || status.is_gone) {
      round.missed.erase(agent);
    } else if (!status.is_late && !status.is_jammed) {
      is_any_expected = true;
    }
  }
  return !is_any_expected || now >= round.ends_by;
}

std::optional<Receipt> ReportForwarder::give_receipts(const Round& round, Time now) {
  std::optional<Receipt> own;
  for (const auto& [authors, report] : round.digest.entries) {
    const Receipt receipt{report.version, round.missed};
    colleagues_.send(authors, receipt, now);
    if (authors.contains(colleagues_.self())) own = receipt;
  }
  return own;
}

}  // namespace relay
