#include "os/neighbour_table.hpp"

#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <optional>
#include <span>

#include "os/address.hpp"
#include "os/descriptor.hpp"
#include "os/text.hpp"

namespace relay::os {
namespace {

using Bytes = std::span<const std::byte>;

/// What the bytes lack, as those of an older kernel may, is zero.
template <typename Record>
Record read_record(Bytes bytes) {
  Record record{};
  if (!bytes.empty()) std::memcpy(&record, bytes.data(), std::min(bytes.size(), sizeof record));
  return record;
}

/// Netlink pads every message and attribute.
Bytes skip(Bytes bytes, std::size_t length) {
  return bytes.subspan(std::min<std::size_t>(bytes.size(), NLMSG_ALIGN(length)));
}

/// Nothing for the messages that have only one interface's settings.
std::optional<NeighbourTable> parse_table(Bytes body) {
  NeighbourTable table{.family = read_record<ndtmsg>(body).ndtm_family};
  for (Bytes rest = skip(body, sizeof(ndtmsg)); !rest.empty();) {
    const auto attribute = read_record<rtattr>(rest);
    if (attribute.rta_len < sizeof attribute || attribute.rta_len > rest.size()) break;
    const Bytes value = skip(rest.first(attribute.rta_len), sizeof attribute);
    if (attribute.rta_type == NDTA_THRESH3) table.most_entries = read_record<std::uint32_t>(value);
    if (attribute.rta_type == NDTA_STATS)
      table.overflows = read_record<ndt_stats>(value).ndts_table_fulls;
    rest = skip(rest, attribute.rta_len);
  }
  return table.most_entries > 0 ? std::optional{table} : std::nullopt;
}

}  // namespace

/// /proc has these numbers too, but not in a container's network namespace.
std::vector<NeighbourTable> read_neighbour_tables() {
  const Descriptor kernel{::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_ROUTE)};
  struct {
    nlmsghdr header;
    ndtmsg body;
  } request{};
  request.header.nlmsg_len = sizeof request;
  request.header.nlmsg_type = RTM_GETNEIGHTBL;
  request.header.nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  std::vector<NeighbourTable> tables;
  if (!kernel || ::send(kernel.number(), &request, sizeof request, 0) < 0) return tables;

  constexpr std::size_t most_bytes_in_a_part = 32768;
  std::vector<std::byte> part(most_bytes_in_a_part);
  // The kernel queues each part of its answer during the call before, so none is waited for.
  for (ssize_t length = 0;
       (length = ::recv(kernel.number(), part.data(), part.size(), MSG_DONTWAIT)) > 0;) {
    for (Bytes rest = Bytes{part}.first(length); !rest.empty();) {
      const auto header = read_record<nlmsghdr>(rest);
      if (header.nlmsg_type != RTM_NEWNEIGHTBL || header.nlmsg_len < sizeof header ||
          header.nlmsg_len > rest.size())
        return tables;
      if (const auto table = parse_table(skip(rest.first(header.nlmsg_len), sizeof header)))
        tables.push_back(*table);
      rest = skip(rest, header.nlmsg_len);
    }
  }
  return tables;
}

std::string describe_overflow(const std::vector<NeighbourTable>& before,
                              const std::vector<NeighbourTable>& after) {
  for (const NeighbourTable& table : after) {
    const auto earlier = std::ranges::find(before, table.family, &NeighbourTable::family);
    if (earlier == before.end() || earlier->overflows == table.overflows) continue;
    return concat("The kernel's neighbour table on ", host_name(), " has overflowed, so packets ",
                  "were dropped. It needs an entry for each host: raise net.",
                  table.family == AF_INET6 ? "ipv6" : "ipv4", ".neigh.default.gc_thresh3 from ",
                  table.most_entries, " on every host");
  }
  return {};
}

}  // namespace relay::os
