#include "run/passing_on.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <system_error>

#include "insight/canvass.hpp"
#include "job/messages.hpp"
#include "os/signals.hpp"

namespace relay::tool {
namespace {

using namespace insight;

constexpr Duration time_in_all = 4s;
constexpr Duration time_for_a_call = 2s;
/// The other's control thread must not be kept from its work.
constexpr std::size_t accounts_in_a_call = 32;

void pass_on(const std::vector<Account>& accounts, const Secret& secret,
             const std::vector<Member>& members) {
  const Time limit = Clock::now() + time_in_all;
  // A host's store outlasts the process that was called, so the next there need only get the rest.
  std::map<AgentId, std::size_t> sent_by_agent;
  std::set<AgentId> unreachable_agents;
  for (const Member& member : members) {
    if (unreachable_agents.contains(member.agent)) continue;
    const Addressee to{member.incarnation, address_of(member, Member{})};
    std::size_t& sent = sent_by_agent[member.agent];
    for (bool is_accepted = true; is_accepted;) {
      const Duration patience = std::min<Duration>(time_for_a_call, limit - Clock::now());
      if (sent == accounts.size() || patience <= 0s) return;
      const auto part =
          std::span{accounts}.subspan(sent, std::min(accounts_in_a_call, accounts.size() - sent));
      is_accepted = false;
      const auto on_reply = [&](std::size_t, const Reply& reply) {
        const auto* const acknowledgement = std::get_if<Acknowledgement>(&reply);
        is_accepted = acknowledgement != nullptr && acknowledgement->is_accepted;
        return true;
      };
      const Response response =
          canvass(secret, {&to, 1}, PassedOn{{part.begin(), part.end()}}, patience, on_reply)
              .front();
      if (is_accepted) sent += part.size();
      if (response == Response::unreachable) unreachable_agents.insert(member.agent);
    }
  }
}

}  // namespace

std::future<void> pass_on_accounts(const AccountStore& store, const Secret& secret,
                                   std::vector<Member> members, bool has_had_writer) try {
  const os::BlockedSignals blocked;
  return std::async(std::launch::async,
                    [&store, secret, has_had_writer, members = std::move(members)] {
                      if (has_had_writer || store.has_taken_any())
                        pass_on(store.accounts(), secret, members);
                    });
} catch (const std::system_error&) {
  return {};
}

}  // namespace relay::tool
