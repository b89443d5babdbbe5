// Moves segments of any length between processes, each with a label of the caller's.
#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <string>
#include <vector>

#include "graph/segments.hpp"
#include "system/memory_gate.hpp"
#include "team/epoch.hpp"

namespace kmer {

template <typename Label>
struct Address {
  relay::Rank rank = 0;
  Label label;
};

template <typename Label>
struct Shipment {
  Segments segments;
  std::vector<Label> labels;
};

/// Collective. Sends each segment to `address_of(index)`, and returns what has arrived here.
template <typename Label, typename AddressOf>
Shipment<Label> ship(Team& team, const Segments& segments, AddressOf address_of) {
  // Most fragments fit in one parcel. A longer one relies on the conveyor to keep the order.
  struct Parcel {
    Label label;
    std::uint64_t occurrences = 0;
    std::uint8_t size = 0;
    bool is_last = false;
    std::array<char, 62> bases{};
  };
  Shipment<Label> arrived{Segments{segments.k()}, {}};
  std::vector<std::string> unfinished(team.size());
  auto epoch = begin_epoch<Parcel>(team, [&](const Parcel& parcel, relay::Rank from) {
    unfinished[from].append(parcel.bases.data(), parcel.size);
    if (!parcel.is_last) return;
    arrived.segments.add({unfinished[from], parcel.occurrences});
    arrived.labels.push_back(parcel.label);
    unfinished[from].clear();
  });
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const Address<Label> address = address_of(index);
    Parcel parcel{address.label, segments[index].occurrences};
    for (std::string_view rest = segments[index].bases; !parcel.is_last;) {
      parcel.size = static_cast<std::uint8_t>(rest.copy(parcel.bases.data(), parcel.bases.size()));
      rest.remove_prefix(parcel.size);
      parcel.is_last = rest.empty();
      epoch.send(address.rank, parcel);
    }
  }
  epoch.finish();
  return arrived;
}

/// The indices of a shipment's segments, in the order of `key_of(label)`.
template <typename Label, typename KeyOf>
std::vector<std::size_t> order_by(Team& team, const Shipment<Label>& shipment, KeyOf key_of) {
  auto order = gated_vector<std::size_t>(shipment.labels.size());
  std::iota(order.begin(), order.end(), 0);
  sort_attending(team, order, [&](std::size_t index) { return key_of(shipment.labels[index]); });
  return order;
}

}  // namespace kmer
