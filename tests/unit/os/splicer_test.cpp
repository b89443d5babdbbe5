// Lent bytes arrive as copied ones would, whatever becomes of the socket.
#include "os/splicer.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <vector>

#include "../sockets.hpp"

namespace relay::os {
namespace {

using Bytes = std::vector<std::byte>;

Bytes numbered(std::size_t count) {
  Bytes bytes(count);
  for (std::size_t at = 0; at < count; ++at) bytes[at] = static_cast<std::byte>(at % 251);
  return bytes;
}

std::vector<std::span<std::byte>> cut(std::span<std::byte> bytes, std::size_t part_bytes) {
  std::vector<std::span<std::byte>> parts;
  for (; !bytes.empty(); bytes = bytes.subspan(parts.back().size())) {
    parts.push_back(bytes.first(std::min(part_bytes, bytes.size())));
  }
  return parts;
}

struct Connection {
  Bytes read_all() {
    Bytes bytes;
    std::array<std::byte, 4096> room{};
    while (const std::size_t count = far.receive(room).bytes) {
      bytes.insert(bytes.end(), room.begin(), room.begin() + count);
    }
    return bytes;
  }

  Socket listener = test::listen_locally();
  Socket near = test::connect_to(listener.own_address());
  Socket far = listener.accept().value();
};

TEST(Splicer, SendsMoreThanItsPipeHoldsInOrder) {
  for (const std::size_t part_bytes : {1000, 7001, 100'000}) {
    Connection connection;
    Bytes bytes = numbered(100'000);
    EXPECT_EQ(Splicer{}.send(connection.near, cut(bytes, part_bytes)), bytes.size());
    EXPECT_EQ(connection.read_all(), bytes);
  }
}

TEST(Splicer, WhatAFullSocketRefusesReachesNoOther) {
  Splicer splicer;
  Connection full;
  Bytes flood = numbered(16 << 20);
  const std::size_t taken = splicer.send(full.near, cut(flood, 7001));
  ASSERT_LT(taken, flood.size());

  Connection other;
  Bytes few = numbered(100);
  EXPECT_EQ(splicer.send(other.near, cut(few, 100)), few.size());
  EXPECT_EQ(other.read_all(), few);
  flood.resize(taken);
  EXPECT_EQ(full.read_all(), flood);
}

TEST(Splicer, AClosedPeerRaisesNoSignal) {
  Connection connection;
  connection.far = Socket{};
  Bytes bytes = numbered(100);
  EXPECT_EQ(Splicer{}.send(connection.near, cut(bytes, 100)), 0U);
}

}  // namespace
}  // namespace relay::os
