#include "wiretap.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "fake_network.hpp"

namespace relay::sim {
namespace {

std::string text_of(const Report& report) {
  return fmt::format(
      "report {}: {} exited {} expelled {} | gone {} given up {} unreachable {} vouched {} | "
      "done {} possible {} | {} applicants{}{}{}{}",
      report.version, report.cause ? to_string(report.cause->reason) : "", report.exited.ranks(),
      report.expelled.ranks(), report.gone.ranks(), report.given_up.ranks(),
      report.unreachable.ranks(), report.vouched.ranks(), report.done, report.possible,
      report.applicants.size(), report.has_doubts ? ", doubts" : "",
      report.is_ready ? ", ready" : "", report.awaits_replacements ? ", awaits more" : "",
      report.told ? fmt::format(", told {}", report.told->verdict.lost.ranks()) : "");
}

std::string text_of(const Ruling& ruling) {
  return fmt::format("ruling: {} {} named {} done {}", to_string(ruling.verdict.cause.reason),
                     ruling.verdict.lost.ranks(), ruling.named.ranks(), ruling.done);
}

std::string text_of(const Succession& succession) {
  return fmt::format("succession: lost {}, {} applicants", succession.lost.ranks(),
                     succession.applicants.size());
}

template <typename Value>
constexpr const char* subject = std::is_same_v<Value, Ruling> ? "ruling" : "succession";

template <typename Value>
std::string text_of(const Proposal<Value>& proposal) {
  return fmt::format("proposal {}.{} for a {}", proposal.ballot.round, proposal.ballot.proposer,
                     proposal.value ? text_of(*proposal.value) : subject<Value>);
}

template <typename Value>
std::string text_of(const Vote<Value>& vote) {
  return fmt::format("vote on a {}: promised {}.{}, accepted {}.{}", subject<Value>,
                     vote.promised.round, vote.promised.proposer, vote.accepted.round,
                     vote.accepted.proposer);
}

std::string text_of(const Farewell& farewell) {
  return "farewell, with " + text_of(farewell.report);
}

std::string text_of(const Submission& submission) {
  return "a leader its " + text_of(submission.report);
}

std::string text_of(const Digest& digest) {
  std::string text = "a digest";
  for (const auto& [authors, report] : digest.entries)
    text += fmt::format(", report {} of {}", report.version, authors.ranks());
  return text;
}

std::string text_of(const Receipt& receipt) {
  return fmt::format("a receipt for report {}, missed {}", receipt.version, receipt.missed.ranks());
}

std::string text_of(const JoinRequest& request) {
  return fmt::format("{} applicants, connected with ids {}", request.applicants.size(),
                     request.connected);
}

std::string text_of(const PackedRoster& /*roster*/) {
  return "its roster";
}

std::string text_of(const HeldUp& held_up) {
  return held_up.has_timed_out ? "that it has timed out" : "that it is held up";
}

std::string text_of(const Sighting& sighting) {
  return fmt::format("id {}: {}{}{}{}worked {} ms ago", sighting.peer,
                     sighting.is_sound ? "sound, " : "", sighting.is_jammed ? "jammed, " : "",
                     sighting.is_unsure ? "unsure, " : "", sighting.farewell ? "has left, " : "",
                     sighting.worked_ms_ago.value_or(Sighting::long_ago));
}

std::string text_of(const Sightings& answer) {
  std::string text = "sightings";
  for (const Sighting& sighting : answer.sightings) text += "; " + text_of(sighting);
  return text;
}

std::string text_of(const RelayReceipt& receipt) {
  return fmt::format("that route {} is {} {}{}; {}", receipt.route,
                     receipt.is_broken ? "broken at" : "told until", receipt.told_until,
                     receipt.paused_for != 0 ? ", paused" : "", text_of(receipt.sighting));
}

/// Pings, questions and their answers.
std::string text_of(const auto& /*message*/) {
  return {};
}

template <typename... Kinds>
bool is_any_of(const PeerMessage::Body& body) {
  return (std::holds_alternative<Kinds>(body) || ...);
}

}  // namespace

void Wiretap::note(std::span<const std::byte> bytes, int process) {
  if (!sender_.is_alive()) return;
  ++population_.stage.messages;
  if (!std::ranges::equal(bytes, last_bytes_)) {
    last_bytes_.assign(bytes.begin(), bytes.end());
    is_news_ = is_of_a_ballot_ = false;
    unwrap(wire::decode<PeerMessage>(bytes).value());
  }
  if (is_news_) population_.stage.on_moment(Moment::message, process);
  if (is_of_a_ballot_) population_.stage.on_moment(Moment::ballot, process);
}

/// What a third passes on was examined as its author sent it.
void Wiretap::unwrap(const PeerMessage& message) {
  const auto* const parcel = std::get_if<Parcel>(&message.body);
  const auto* const request = std::get_if<RelayRequest>(&message.body);
  if (parcel == nullptr && request == nullptr) return examine(message);
  if (parcel != nullptr && parcel->sender.id != id_of(sender_)) {
    is_news_ = true;
    return;
  }
  if (request != nullptr && request->first_number == request->route && !request->messages.empty())
    population_.stage.trace("agent {} opens a route to id {}", sender_.id, request->peer);
  for (const wire::Bytes& bytes : parcel ? parcel->messages : request->messages)
    examine(wire::decode<PeerMessage>(bytes).value());
}

void Wiretap::examine(const PeerMessage& message) {
  Stage& stage = population_.stage;
  const bool is_of_a_ballot =
      is_any_of<Proposal<Ruling>, Vote<Ruling>, Ruling, Proposal<Succession>, Vote<Succession>,
                Succession>(message.body);
  const bool is_news =
      is_of_a_ballot ||
      is_any_of<Report, Submission, Digest, Receipt, Farewell, JoinRequest, PackedRoster>(
          message.body);
  is_of_a_ballot_ |= is_of_a_ballot;
  is_news_ |= is_news;
  if (stage.is_traced && (is_news || is_any_of<HeldUp, Sightings, RelayReceipt>(message.body))) {
    stage.trace("agent {} in {:x} sends {}", sender_.id, message.roster_id,
                std::visit([](const auto& body) { return text_of(body); }, message.body));
  }

  const auto* const submission = std::get_if<Submission>(&message.body);
  const Report* const report =
      submission ? &submission->report : std::get_if<Report>(&message.body);
  const auto* const digest = std::get_if<Digest>(&message.body);
  const auto has_requests = [](const Digest::Entry& entry) {
    return !entry.report.requests.empty();
  };
  if ((report != nullptr && !report->requests.empty()) ||
      (digest != nullptr && std::ranges::any_of(digest->entries, has_requests))) {
    Time& requested_at = population_.find_cohort(message.roster_id)->removal_requested_at;
    requested_at = std::min(requested_at, stage.now());
  }

  const auto note_acceptance = [&](Ballot ballot, const std::optional<Ruling>& value) {
    if (!value) return;
    auto& [named, agent_ids] = population_.find_cohort(message.roster_id)->acceptances[ballot];
    named = value->named;
    agent_ids.insert(sender_.id);
  };
  if (const auto* const proposal = std::get_if<Proposal<Ruling>>(&message.body))
    note_acceptance(proposal->ballot, proposal->value);
  if (const auto* const vote = std::get_if<Vote<Ruling>>(&message.body))
    note_acceptance(vote->accepted, vote->value);

  const auto* const ruling = std::get_if<Ruling>(&message.body);
  if (ruling == nullptr) return;
  std::optional<Ruling>& decision = population_.find_cohort(message.roster_id)->decision;
  population_.find_cohort(message.roster_id)->announcers.try_emplace(sender_.id, stage.now());
  if (!decision) decision = *ruling;
  if (Ruling::fields(std::as_const(*decision)) != Ruling::fields(*ruling)) {
    stage.report("Quorum", "agent {} announces a second ruling", sender_.id);
  }
}

}  // namespace relay::sim
