#include "job/application.hpp"

#include <algorithm>

#include "os/sweep.hpp"

namespace relay {
namespace {

constexpr std::size_t wanted_sponsors = 3;
/// While too few have accepted, because they are paused or cut off, another is asked this often.
constexpr Duration approach_interval = 100ms;
constexpr Duration review_interval = 1s;

}  // namespace

Application::Application(Switchboard& switchboard, Member self, Roster latest)
    : switchboard_(switchboard), self_(std::move(self)), latest_(std::move(latest)) {}

std::optional<Application::Grant> Application::step(Time now) {
  std::optional<Grant> grant;
  std::optional<Roster> newer;
  std::size_t accepted = 0;
  sweep(sponsors_, [&](Sponsor& sponsor) {
    while (auto message = sponsor.line.receive(now)) {
      auto* const elsewhere = std::get_if<Elsewhere>(&*message);
      if (elsewhere == nullptr || !elsewhere->roster.is_well_formed()) continue;
      if (elsewhere->roster.generation <= latest_.generation) continue;
      if (elsewhere->roster.rank_of(self_.incarnation) != Roster::newcomer) {
        grant = {std::move(elsewhere->roster), sponsor.incarnation, sponsor.line.release()};
        return true;
      }
      newer = std::move(elsewhere->roster);
    }
    sponsor.last_answer = sponsor.line.last_answer(now).value_or(sponsor.last_answer);
    if (sponsor.line.channel() != nullptr && now < sponsor.last_answer + 2 * review_interval) {
      ++accepted;
    }
    return sponsor.line.is_refused() ||
           now >= sponsor.last_answer + switchboard_.timeouts.for_one_connection();
  });

  if (grant) return grant;
  if (newer) {
    latest_ = std::move(*newer);
    sponsors_.clear();
    members_approached_ = 0;
    accepted = 0;
  }
  if (members_approached_ < latest_.size() && accepted < wanted_sponsors) {
    if (sponsors_.size() < wanted_sponsors || now >= next_approach_) approach_next_member(now);
    switchboard_.wake_by(next_approach_);
  }
  switchboard_.wake_by(now + review_interval);
  return std::nullopt;
}

void Application::approach_next_member(Time now) {
  // A prime step spreads the sponsors over the nodes, and reaches every rank in the end.
  constexpr std::uint64_t step = 1'000'003;
  const auto size = static_cast<std::uint64_t>(latest_.size());
  const Member& member =
      latest_.members[(self_.incarnation % size + members_approached_++ * step) % size];
  const Hello hello{.purpose = Purpose::apply,
                    .from = self_.incarnation,
                    .to = member.incarnation,
                    .roster_id = latest_.id,
                    .generation = latest_.generation,
                    .applicant = self_};
  sponsors_.push_back({member.incarnation,
                       {switchboard_, address_of(member, self_), hello, {.keepalive = 1s}},
                       now});
  next_approach_ = now + approach_interval;
  switchboard_.wake_by(now);
}

}  // namespace relay
