// An image has the number of ranks; then for each rank a row, a previous rank, and an entry of the
// index by incarnation; and then the encoded trailer. It never leaves the machine that made it.
#include "roster/shared_roster.hpp"

#include <algorithm>
#include <cstring>
#include <map>
#include <numeric>
#include <utility>

#include "channel/wire.hpp"
#include "os/mapping.hpp"
#include "relay/base/error.hpp"

namespace relay {
namespace {

template <typename T>
void append(std::vector<std::byte>& image, const std::vector<T>& values) {
  const auto bytes = std::as_bytes(std::span{values});
  image.insert(image.end(), bytes.begin(), bytes.end());
}

template <typename T>
std::span<const T> take(std::span<const std::byte>& image, std::size_t count) {
  const std::span values{reinterpret_cast<const T*>(image.data()), count};
  image = image.subspan(values.size_bytes());
  return values;
}

}  // namespace

bool MemberTable::Site::operator<(const Site& other) const {
  return fields(*this) < fields(other);
}

Member MemberTable::operator[](Rank rank) const {
  const Row& row = rows_[rank];
  const Site& site = site_of(rank);
  return {.incarnation = row.incarnation,
          .launch_rank = row.launch_rank,
          .node_key = site.node_key,
          .host = site.host,
          .ip = site.ip,
          .port = static_cast<std::uint16_t>(row.port),
          .agent = site.agent,
          .kernel_key = site.kernel_key};
}

struct SharedRoster::Trailer {
  Roster heading;
  std::vector<MemberTable::Site> sites;

  static auto fields(auto& self) { return std::tie(self.heading, self.sites); }
};

std::vector<std::byte> SharedRoster::image_of(const Roster& roster) {
  Trailer trailer{.heading = roster.shown()};
  trailer.heading.interim = roster.interim;
  const Shape shape = trailer.heading.shape();
  const std::vector<Member> all = std::exchange(trailer.heading.members, {});

  std::map<MemberTable::Site, std::uint32_t> site_numbers;
  std::vector<MemberTable::Row> rows;
  for (Rank rank = 0; rank < shape.size(); ++rank) {
    const Member& member = all[rank];
    const auto [site, is_new] = site_numbers.try_emplace(
        {member.node_key, member.host, member.ip, member.agent, member.kernel_key},
        static_cast<std::uint32_t>(trailer.sites.size()));
    if (is_new) trailer.sites.push_back(site->first);
    rows.push_back({member.incarnation, member.launch_rank, site->second,
                    static_cast<std::uint32_t>(shape.node_of(rank)), member.port});
  }
  std::vector<Rank> by_incarnation(all.size());
  std::iota(by_incarnation.begin(), by_incarnation.end(), 0);
  std::ranges::stable_sort(by_incarnation, {}, [&](Rank rank) { return rows[rank].incarnation; });

  std::vector<std::byte> image;
  append(image, std::vector<std::uint64_t>{all.size()});
  append(image, rows);
  append(image, std::exchange(trailer.heading.previous_ranks, {}));
  append(image, by_incarnation);
  append(image, wire::encode(trailer));
  return image;
}

os::Descriptor SharedRoster::share(const Roster& roster) {
  const std::vector<std::byte> image = image_of(roster);
  os::Descriptor memory = os::make_shared_memory(image.size(), "relay-roster");
  const os::Mapping mapping = os::Mapping::shared(memory);
  std::memcpy(mapping.bytes().data(), image.data(), image.size());
  return memory;
}

std::optional<SharedRoster> SharedRoster::map(const os::Descriptor& memory) {
  const auto mapping = std::make_shared<os::Mapping>(os::Mapping::for_reading(memory));
  SharedRoster roster;
  roster.memory_ = mapping;
  if (!roster.read(mapping->bytes())) return std::nullopt;
  return roster;
}

SharedRoster::SharedRoster(const Roster& roster) {
  const auto image = std::make_shared<std::vector<std::byte>>(image_of(roster));
  memory_ = image;
  if (!read(*image)) throw Error("a roster is not well formed");
}

bool SharedRoster::read(std::span<const std::byte> image) {
  if (image.size() < sizeof(std::uint64_t)) return false;
  const std::uint64_t count = take<std::uint64_t>(image, 1).front();
  if (count == 0 || count > image.size() / image_bytes_per_rank) return false;
  members.rows_ = take<MemberTable::Row>(image, count);
  previous_ranks = take<Rank>(image, count);
  by_incarnation_ = take<Rank>(image, count);
  std::optional<Trailer> trailer = wire::decode<Trailer>(image);
  if (!trailer) return false;
  members.sites_ = std::move(trailer->sites);
  heading_ = std::move(trailer->heading);
  id = heading_.id;
  generation = heading_.generation;
  launch_size = heading_.launch_size;
  fruitless_regroups = heading_.fruitless_regroups;
  begins_with_hand_over = heading_.begins_with_hand_over;
  has_only_leavers = heading_.has_only_leavers;
  begins_with_catch_up = heading_.begins_with_catch_up;
  lacks_quorum = heading_.lacks_quorum;

  std::uint32_t node_count = 0;
  for (const MemberTable::Row& row : members.rows_) {
    if (row.site >= members.sites_.size() || row.node > node_count) return false;
    node_count = std::max(node_count, row.node + 1);
  }
  return std::ranges::all_of(by_incarnation_,
                             [this](Rank rank) { return rank >= 0 && rank < size(); });
}

Shape SharedRoster::shape() const {
  std::vector<int> node_of_rank(members.rows_.size());
  std::ranges::transform(members.rows_, node_of_rank.begin(), &MemberTable::Row::node);
  std::vector<Rank> launch_ranks(members.rows_.size());
  std::ranges::transform(members.rows_, launch_ranks.begin(), &MemberTable::Row::launch_rank);
  return Shape{std::move(node_of_rank), launch_ranks};
}

Rank SharedRoster::rank_of(std::uint64_t incarnation) const {
  const auto incarnation_of = [this](Rank rank) { return members.rows_[rank].incarnation; };
  const auto found = std::ranges::lower_bound(by_incarnation_, incarnation, {}, incarnation_of);
  const bool is_member = found != by_incarnation_.end() && incarnation_of(*found) == incarnation;
  return is_member ? *found : Roster::newcomer;
}

RankSet SharedRoster::ranks_of(AgentId agent) const {
  RankSet ranks;
  for (Rank rank = 0; rank < size(); ++rank) {
    if (members.agent_of(rank) == agent) ranks.insert(rank);
  }
  return ranks;
}

Roster SharedRoster::to_roster() const {
  Roster roster = heading_;
  roster.interim.reset();
  roster.previous_ranks.assign(previous_ranks.begin(), previous_ranks.end());
  roster.members.reserve(previous_ranks.size());
  for (Rank rank = 0; rank < size(); ++rank) roster.members.push_back(members[rank]);
  return roster;
}

}  // namespace relay
