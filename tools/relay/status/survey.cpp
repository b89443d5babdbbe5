#include "status/survey.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <thread>

#include "job/messages.hpp"
#include "os/text.hpp"

namespace relay::tool {
namespace {

using namespace insight;

class Surveyor {
 public:
  Surveyor(const LocalJob& job, const SurveyTerms& terms) : job_(job), terms_(terms) {}

  JobView view() && {
    Roster roster = roster_from_this_host();
    return {std::move(roster), node_mate_};
  }

  Survey run() && {
    survey_.roster = roster_from_this_host();
    Time start;
    do {
      start = Clock::now();
      survey_.observations.assign(survey_.roster.members.size(), {});
      std::vector<Rank> everyone(survey_.roster.members.size());
      std::iota(everyone.begin(), everyone.end(), 0);
      take_readings(everyone, &Observation::before);
    } while (move_to_later_generation());

    std::this_thread::sleep_until(start + terms_.interval);
    std::vector<Rank> those_who_replied;
    for (Rank rank = 0; rank < survey_.roster.size(); ++rank) {
      if (survey_.observations[rank].response == Response::replied) {
        those_who_replied.push_back(rank);
      }
    }
    take_readings(those_who_replied, &Observation::after);
    return std::move(survey_);
  }

 private:
  Duration patience() const {
    const std::size_t size = std::max(job_.members.size(), survey_.roster.members.size());
    return terms_.patience.value_or(2s + size * 2ms);
  }

  Addressee addressee(const Member& member) const {
    return {member.incarnation, address_of(member, node_mate_)};
  }

  struct Answer {
    std::size_t addressee = 0;
    Roster roster;
  };

  /// From whichever of them is the first to give one.
  std::optional<Answer> roster_from(std::span<const Addressee> addressees) const {
    std::optional<Answer> found;
    canvass(job_.secret, addressees, AskRoster{}, patience(), [&](std::size_t index, Reply reply) {
      auto* const roster = std::get_if<Roster>(&reply);
      if (roster != nullptr && roster->is_well_formed()) found = Answer{index, std::move(*roster)};
      return !found;
    });
    return found;
  }

  Roster roster_from_this_host() {
    std::vector<Addressee> addressees;
    std::vector<Rank> launch_ranks;
    for (const Member& member : job_.members) {
      addressees.push_back({member.incarnation, local_address_of(member.incarnation)});
      launch_ranks.push_back(member.launch_rank);
    }
    if (auto answer = roster_from(addressees)) {
      node_mate_ = job_.members[answer->addressee];
      return std::move(answer->roster);
    }
    std::ranges::sort(launch_ranks);
    throw Error(fmt::format(
        "no answer from {} of {}, which is all of the job on this host. It is paused here, has "
        "just ended, is in another network namespace, or is of another version of Relay. Try "
        "another host, or `relay status` with a longer --wait",
        list_named("launch rank", launch_ranks), job_.program));
  }

  void take_readings(const std::vector<Rank>& ranks, Reading Observation::*which) {
    std::vector<Addressee> addressees;
    for (const Rank rank : ranks) addressees.push_back(addressee(survey_.roster.members[rank]));
    std::vector<std::optional<Reading>> readings(ranks.size());
    const auto keep = [&](std::size_t index, Reply reply) {
      if (auto* const reading = std::get_if<Reading>(&reply)) readings[index] = std::move(*reading);
      return true;
    };
    const auto responses = canvass(job_.secret, addressees, AskReading{}, patience(), keep);
    for (std::size_t index = 0; index < ranks.size(); ++index) {
      Observation& observation = survey_.observations[ranks[index]];
      const bool is_senseless = responses[index] == Response::replied && !readings[index];
      observation.response = is_senseless ? Response::gone : responses[index];
      if (readings[index]) observation.*which = std::move(*readings[index]);
    }
  }

  /// The process that gave the roster may have been left behind by a regroup.
  bool move_to_later_generation() {
    const auto generation_of = [](const Observation& seen) { return seen.before.generation; };
    const auto latest = std::ranges::max_element(survey_.observations, {}, generation_of);
    if (generation_of(*latest) <= survey_.roster.generation) return false;
    const Addressee source =
        addressee(survey_.roster.members[latest - survey_.observations.begin()]);
    auto answer = roster_from({&source, 1});
    if (!answer || answer->roster.generation <= survey_.roster.generation) return false;
    survey_.roster = std::move(answer->roster);
    return true;
  }

  const LocalJob& job_;
  const SurveyTerms& terms_;
  /// One that has answered here. Others in /proc may be in a container with a network of its own.
  Member node_mate_;
  Survey survey_;
};

}  // namespace

Addressee JobView::addressee(Rank rank) const {
  return {roster.members[rank].incarnation, address_of(roster.members[rank], node_mate)};
}

JobView view_of(const LocalJob& job, Duration patience) {
  return Surveyor{job, {.patience = patience}}.view();
}

Survey survey(const LocalJob& job, const SurveyTerms& terms) {
  return Surveyor{job, terms}.run();
}

}  // namespace relay::tool
