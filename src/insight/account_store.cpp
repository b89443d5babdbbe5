#include "insight/account_store.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <functional>
#include <iterator>
#include <map>

#include "link/checksum.hpp"
#include "link/wire.hpp"
#include "os/mapping.hpp"
#include "os/signals.hpp"

namespace relay::insight {
namespace {

constexpr std::uint64_t record_mark = 0xACC0'0917'5A7E'D14B;
/// In place of an incarnation, in a record that has only members.
constexpr std::uint64_t of_the_agent = 0;

struct Header {
  std::uint64_t mark = record_mark;
  std::uint64_t bytes = 0;
  std::uint64_t sum = 0;
};

struct Record {
  AccountStore::Origin origin = AccountStore::Origin::own;
  Account account;

  static auto fields(auto& self) { return std::tie(self.origin, self.account); }
};

/// The body of the record that `rest` begins with, if it does.
std::optional<std::span<const std::byte>> first_record(std::span<const std::byte> rest) {
  Header header;
  if (rest.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, rest.data(), sizeof header);
  rest = rest.subspan(sizeof header);
  if (header.mark != record_mark || header.bytes > rest.size()) return std::nullopt;
  rest = rest.first(header.bytes);
  if (checksum(rest, record_mark) != header.sum) return std::nullopt;
  return rest;
}

void for_each_record(const os::Descriptor& memory, const std::function<void(Record)>& visit) {
  if (!memory) return;
  os::Mapping mapping;
  try {
    mapping = os::Mapping::shared(memory);
  } catch (const Error&) {
    // So it is if it is empty.
    return;
  }
  for (std::span<const std::byte> rest = mapping.bytes(); !rest.empty();) {
    const auto body = first_record(rest);
    if (auto record = body ? wire::decode<Record>(*body) : std::nullopt) visit(std::move(*record));
    rest = rest.subspan(body ? sizeof(Header) + body->size() : 1);
  }
}

/// Of lists that go equally far back, the longest ends latest.
std::pair<int, std::size_t> reach_of(const PastMembers& past) {
  return {-past.since, past.members.size()};
}

}  // namespace

AccountStore AccountStore::create() {
  os::Descriptor memory{::memfd_create("relay-accounts", MFD_CLOEXEC)};
  if (!memory || ::fcntl(memory.number(), F_SETFL, O_APPEND) != 0) return {};
  return AccountStore{std::move(memory)};
}

void AccountStore::keep(const Account& account, Origin origin) const {
  if (!memory_) return;
  const wire::Bytes body = wire::encode(Record{origin, account});
  const Header header{.bytes = body.size(), .sum = checksum(body, record_mark)};
  wire::Bytes record(sizeof header + body.size());
  std::memcpy(record.data(), &header, sizeof header);
  std::memcpy(record.data() + sizeof header, body.data(), body.size());

  const os::BlockedSignals blocked;
  if (::write(memory_.number(), record.data(), record.size()) >= 0 || errno != EFBIG) return;
  // It has reached `ulimit -f`, and the signal for that would end the program.
  sigset_t too_large;
  ::sigemptyset(&too_large);
  ::sigaddset(&too_large, SIGXFSZ);
  const timespec at_once{};
  ::sigtimedwait(&too_large, nullptr, &at_once);
}

void AccountStore::keep_members(PastMembers more) const {
  keep({.incarnation = of_the_agent, .past = std::move(more)});
}

void AccountStore::add_members_to(Summary& summary) const {
  if (summary.reaches_launch()) return;
  std::optional<PastMembers> agents;
  std::optional<PastMembers> others;
  for_each_record(memory_, [&](Record record) {
    Account& account = record.account;
    if (!account.past) return;
    if (account.incarnation != of_the_agent) {
      if (!account.past->is_well_formed()) return;
      if (!others || reach_of(*account.past) > reach_of(*others)) others = std::move(account.past);
    } else if (agents) {
      std::ranges::move(account.past->members, std::back_inserter(agents->members));
    } else {
      agents = std::move(account.past);
    }
  });
  // The first that reaches the launch counts, and an early leaver's lacks those that came later.
  if (agents) summary.reach_back(*agents);
  if (others) summary.reach_back(*others);
}

void AccountStore::add_to(Summary& summary, bool with_those_passed_on) const {
  add_members_to(summary);
  if (summary.reported() == summary.rows().size()) return;
  for_each_record(memory_, [&](const Record& record) {
    if (record.account.incarnation == of_the_agent) return;
    if (with_those_passed_on || record.origin != Origin::passed_on) summary.add(record.account);
  });
}

bool AccountStore::has_taken_any() const {
  bool has_any = false;
  for_each_record(memory_, [&](const Record& record) { has_any |= record.origin != Origin::own; });
  return has_any;
}

std::vector<Account> AccountStore::accounts() const {
  std::vector<Account> accounts;
  std::map<std::uint64_t, std::size_t> places;
  for_each_record(memory_, [&](Record record) {
    Account& account = record.account;
    if (account.incarnation == of_the_agent) return;
    const auto [place, is_first] = places.try_emplace(account.incarnation, accounts.size());
    if (is_first) return accounts.push_back(std::move(account));
    std::vector<Incident>& known = accounts[place->second].incidents;
    if (account.incidents.size() > known.size()) known = std::move(account.incidents);
  });
  return accounts;
}

}  // namespace relay::insight
