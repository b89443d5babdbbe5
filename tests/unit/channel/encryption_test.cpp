// Encrypted channels and sockets, through a proxy that sees every byte and may alter one.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "../sockets.hpp"
#include "channel/channel.hpp"
#include "os/tls_session.hpp"

namespace relay {
namespace {

using enum Channel::State;
using Result = os::Transfer::Result;
using test::eventually;

Secret secret_with(std::optional<const char*> key) {
  const Secret::Digest secret = Secret{"sesame"}.key();
  return key ? Secret::with_key(secret, Secret{*key}.key()) : Secret::with_key(secret);
}

bool contains(const wire::Bytes& bytes, const wire::Bytes& part) {
  return std::search(bytes.begin(), bytes.end(), part.begin(), part.end()) != bytes.end();
}

struct Direction {
  void pass_on(os::Socket& from, os::Socket& to) {
    std::array<std::byte, 4096> room{};
    while (const std::size_t count = from.receive(room).bytes) {
      if (altered >= seen.size() && altered < seen.size() + count)
        room[altered - seen.size()] ^= std::byte{0x10};
      seen.insert(seen.end(), room.begin(), room.begin() + count);
    }
    if (passed < seen.size()) passed += to.send(std::span{seen}.subspan(passed)).bytes;
  }

  std::size_t altered = SIZE_MAX;
  wire::Bytes seen = {};
  std::size_t passed = 0;
};

/// Each end sends one note.
struct Call {
  Call(const Secret& of_dialler, const Secret& of_acceptor) {
    os::Socket listener = test::listen_on_loopback();
    const auto accept = [&] {
      std::optional<os::Socket> socket;
      EXPECT_TRUE(eventually(poller, [&] { return (socket = listener.accept()).has_value(); }));
      return std::move(socket).value();
    };
    dialler = Channel::dial(poller, listener.own_address(), of_dialler, test::somebody);
    to_dialler = accept();
    to_acceptor = test::connect_to(listener.own_address());
    acceptor = Channel::accept(poller, accept(), of_acceptor, {test::somebody});
    for (Channel* const end : {dialler.get(), acceptor.get()}) end->send(note);
  }

  /// Returns false if it hangs.
  bool run_until(auto condition) {
    return eventually(poller, [&] {
      for (Channel* const end : {dialler.get(), acceptor.get()}) {
        onward.pass_on(to_dialler, to_acceptor);
        back.pass_on(to_acceptor, to_dialler);
        if (auto message = end->receive()) received.push_back(std::move(*message));
      }
      return condition();
    });
  }

  bool run() {
    return run_until(
        [&] { return received.size() == 2 || dialler->is_closed() || acceptor->is_closed(); });
  }

  const wire::Bytes note = wire::encode(std::string{"PATIENT-0001 GATTACA"});
  os::Poller poller;
  std::unique_ptr<Channel> dialler;
  std::unique_ptr<Channel> acceptor;
  os::Socket to_dialler;
  os::Socket to_acceptor;
  Direction onward;
  Direction back;
  std::vector<wire::Bytes> received;
};

TEST(Encryption, HidesMessagesThatAreLegibleWithoutIt) {
  for (const auto key : {std::optional<const char*>{}, std::optional{"key"}}) {
    Call call{secret_with(key), secret_with(key)};
    ASSERT_TRUE(call.run());
    EXPECT_EQ(call.received, std::vector(2, call.note));
    EXPECT_EQ(contains(call.onward.seen, call.note), !key);
    EXPECT_EQ(contains(call.back.seen, call.note), !key);
  }
}

TEST(Encryption, GoesWithTheSocketHoweverThatIsTaken) {
  Call call{secret_with("key"), secret_with("key")};
  ASSERT_TRUE(call.run());
  call.dialler->leave_poller();
  os::Socket taken = std::move(call.dialler->socket());
  const std::size_t before = call.onward.seen.size();
  taken.send(call.note);
  ASSERT_TRUE(eventually(call.poller, [&] {
    call.onward.pass_on(call.to_dialler, call.to_acceptor);
    return call.onward.seen.size() >= before + call.note.size();
  }));
  EXPECT_FALSE(contains(call.onward.seen, call.note));
}

TEST(Encryption, AMessageTakesTheBytesThatWereForetold) {
  Call call{secret_with("key"), secret_with("key")};
  ASSERT_TRUE(call.run());
  const std::size_t before = call.onward.seen.size();
  const wire::Bytes message(100'000, std::byte{7});
  call.dialler->send(message);
  ASSERT_TRUE(call.run_until([&] { return call.received.size() == 3; }));
  EXPECT_TRUE(call.received.back() == message);
  EXPECT_EQ(call.onward.seen.size() - before, call.dialler->wire_bytes_for(message.size()));
}

TEST(Encryption, EndsThatDisagreeAreBothToldHow) {
  const auto check = [](std::optional<const char*> diallers, std::optional<const char*> acceptors,
                        Disagreement of_dialler, Disagreement of_acceptor) {
    Call call{secret_with(diallers), secret_with(acceptors)};
    ASSERT_TRUE(call.run_until([&] { return call.dialler->is_closed(); }));
    EXPECT_EQ(call.dialler->state(), denied);
    EXPECT_EQ(call.dialler->disagreement(), of_dialler);
    EXPECT_EQ(call.acceptor->disagreement(), of_acceptor);
    EXPECT_FALSE(contains(call.onward.seen, call.note) || contains(call.back.seen, call.note));
  };
  using enum Disagreement;
  check("key", {}, peer_has_no_key, only_peer_has_a_key);
  check({}, "key", only_peer_has_a_key, peer_has_no_key);
  check("key", "other", other_key, other_key);
}

TEST(Encryption, NoAlteredByteIsBelievedOrWaitedOn) {
  const Secret secret = secret_with("key");
  Call sound{secret, secret};
  ASSERT_TRUE(sound.run());
  for (const auto direction : {&Call::onward, &Call::back}) {
    std::size_t overlooked = 0;
    for (std::size_t at = 0; at < (sound.*direction).seen.size(); ++at) {
      Call call{secret, secret};
      (call.*direction).altered = at;
      ASSERT_TRUE(call.run()) << "it hangs if byte " << at << " is altered";
      EXPECT_EQ(call.received, std::vector(call.received.size(), call.note));
      EXPECT_EQ(call.dialler->disagreement(), Disagreement::none);
      overlooked += call.received.size() == 2 ? 1 : 0;
    }
    // TLS 1.3 gives no meaning to the version in the header of a hello.
    EXPECT_LE(overlooked, 2);
  }
}

class EncryptedSockets : public testing::Test {
 protected:
  void SetUp() override {
    os::Socket listener = test::listen_on_loopback();
    listener.limit_buffers(32 << 10);
    sender = test::connect_to(listener.own_address());
    sender.limit_buffers(32 << 10);
    std::optional<os::Socket> accepted;
    ASSERT_TRUE(eventually(poller, [&] { return (accepted = listener.accept()).has_value(); }));
    receiver = std::move(accepted).value();

    constexpr std::uint64_t records_per_key = 7;
    using enum os::TlsSession::Role;
    auto first = std::make_unique<os::TlsSession>(client, os::KeyBytes{}, records_per_key);
    auto second = std::make_unique<os::TlsSession>(server, os::KeyBytes{}, records_per_key);
    const auto step = [](os::TlsSession& session, os::Socket& socket) {
      wire::Bytes output;
      const bool is_done = session.shake_hands(socket.descriptor(), output).result == Result::moved;
      if (!output.empty()) socket.send(output);
      return is_done;
    };
    ASSERT_TRUE(eventually(poller, [&] {
      const bool is_first_done = step(*first, sender);
      return step(*second, receiver) && is_first_done;
    }));
    sender.encrypt_with(std::move(first));
    receiver.encrypt_with(std::move(second));
  }

  std::vector<std::span<std::byte>> cut_up(std::span<std::byte> bytes) {
    std::vector<std::span<std::byte>> parts;
    for (std::size_t left = 1 + random() % 12; left > 0 && !bytes.empty(); --left) {
      parts.push_back(bytes.first(std::min(bytes.size(), 1 + random() % (2U << random() % 16))));
      bytes = bytes.subspan(parts.back().size());
    }
    return parts;
  }

  os::Poller poller;
  os::Socket sender;
  os::Socket receiver;
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

TEST_F(EncryptedSockets, CarryAStreamThroughFullBuffersAndChangesOfKey) {
  wire::Bytes sent(4 << 20);
  std::ranges::generate(sent, [&] { return static_cast<std::byte>(random()); });
  wire::Bytes arrived(sent.size());
  std::span unsent{sent};
  std::span room{arrived};
  bool was_full = false;
  ASSERT_TRUE(eventually(poller, [&] {
    while (!unsent.empty()) {
      const os::Transfer transfer = sender.send_parts(cut_up(unsent));
      unsent = unsent.subspan(transfer.bytes);
      was_full |= transfer.result == Result::would_block;
      if (transfer.result != Result::moved) break;
    }
    while (const std::size_t bytes = receiver.receive_parts(cut_up(room)).bytes)
      room = room.subspan(bytes);
    return room.empty() && unsent.empty();
  }));
  EXPECT_TRUE(was_full);
  EXPECT_TRUE(arrived == sent);
  EXPECT_EQ(sender.overhead_balance() + receiver.overhead_balance(), 0);
}

/// The search for deadlocks counts on this.
TEST_F(EncryptedSockets, BalanceWhileAllThatWasSentHasArrivedReadOrNot) {
  wire::Bytes bytes(100);
  for (int record = 0; record < 3; ++record) ASSERT_EQ(sender.send(bytes).bytes, 100);
  ASSERT_TRUE(eventually(poller, [&] { return sender.is_acknowledged(); }));
  for (std::uint64_t read = 0; read < 300; read += 30) {
    EXPECT_EQ(300 + sender.overhead_balance() - read - receiver.unread_bytes() +
                  receiver.overhead_balance(),
              0);
    ASSERT_EQ(receiver.receive_parts(std::array{std::span{bytes}.first(30)}).bytes, 30);
  }
}

TEST_F(EncryptedSockets, LastBytesComeBeforeTheEnd) {
  wire::Bytes bytes(100);
  ASSERT_EQ(sender.send(std::span{bytes}.first(60)).bytes, 60);
  sender = {};
  std::size_t total = 0;
  os::Transfer transfer;
  ASSERT_TRUE(eventually(poller, [&] {
    transfer = receiver.receive(bytes);
    total += transfer.bytes;
    return transfer.result == Result::finished || transfer.result == Result::broken;
  }));
  EXPECT_EQ(transfer.result, Result::finished);
  EXPECT_EQ(total, 60);
}

}  // namespace
}  // namespace relay
