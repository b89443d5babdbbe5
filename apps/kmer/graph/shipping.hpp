// Moves segments of any length between processes, each with a label of the caller's.
#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <string>
#include <vector>

#include "crew/epoch.hpp"
#include "graph/segments.hpp"
#include "system/memory_gate.hpp"
#include "team/team.hpp"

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

  void add(const Segment& segment, const Label& label) {
    segments.add(segment);
    labels.push_back(label);
  }
};

/// Collective. Sends each segment to `address_of(index)`, where it leads to a call of
/// `receive(segment, label)`. Leaves `segments` empty.
template <typename Label, typename AddressOf, typename Receive>
void ship(Team& team, Segments& segments, AddressOf address_of, Receive receive) {
  // Most fragments fit in one parcel. A longer one relies on the conveyor to keep the order.
  struct Parcel {
    Label label;
    std::uint8_t size = 0;
    bool is_last = false;
    std::array<char, 30> bytes{};
  };
  std::vector<std::string> unfinished(team.size());
  auto epoch = begin_epoch<Parcel>(team, [&](const Parcel& parcel, relay::Rank from) {
    unfinished[from].append(parcel.bytes.data(), parcel.size);
    if (!parcel.is_last) return;
    receive(Segment{unfinished[from]}, parcel.label);
    unfinished[from].clear();
  });
  segments.consume([&](std::size_t index, const Segment& segment) {
    const Address<Label> address = address_of(index);
    Parcel parcel{address.label};
    for (std::string_view rest = segment.record(); !parcel.is_last;) {
      parcel.size = static_cast<std::uint8_t>(rest.copy(parcel.bytes.data(), parcel.bytes.size()));
      rest.remove_prefix(parcel.size);
      parcel.is_last = rest.empty();
      epoch.send(address.rank, parcel);
    }
  });
  epoch.finish();
}

/// The indices of the segments, in the order of `key_of(index)`.
template <typename KeyOf>
std::vector<std::size_t> order_by(Team& team, const Segments& segments, KeyOf key_of) {
  auto order = gated_vector<std::size_t>(segments.size());
  std::iota(order.begin(), order.end(), 0);
  sort_attending(team, order, key_of);
  return order;
}

}  // namespace kmer
