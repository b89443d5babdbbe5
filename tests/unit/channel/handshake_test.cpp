// The handshake succeeds only between two live holders of one secret, and only with the one
// that was called.
#include "channel/handshake.hpp"

#include <gtest/gtest.h>

namespace relay {
namespace {

using enum Handshake::State;

constexpr Callee callee{Purpose::mesh, 7};

os::Address address(const char* ip = "10.0.0.1", std::uint16_t port = 7000) {
  return os::Address::parse(ip, port).value();
}

Handshake dialler(const Secret& secret) {
  return Handshake::of_dialler(secret, callee, address());
}

Handshake acceptor(const Secret& secret, Callee own = callee, const os::Address& at = address()) {
  return Handshake::of_acceptor(secret, {own}, at);
}

/// Returns what was said.
wire::Bytes pass(Handshake& from, Handshake& to) {
  wire::Bytes bytes = from.take_output();
  EXPECT_EQ(bytes.size(), to.expected_bytes());
  to.receive(bytes);
  return bytes;
}

struct Exchange {
  Exchange(const Secret& callers, const Secret& listeners)
      : Exchange(callers, acceptor(listeners)) {}
  Exchange(const Secret& callers, Handshake called)
      : caller(dialler(callers)), listener(std::move(called)) {
    challenge = pass(listener, caller);
    answer = pass(caller, listener);
    verdict = pass(listener, caller);
  }

  Handshake caller;
  Handshake listener;
  wire::Bytes challenge;
  wire::Bytes answer;
  wire::Bytes verdict;
};

Handshake::State state_after_padding(bool is_allowed, const Secret& callers) {
  Handshake caller = dialler(callers);
  Handshake listener = acceptor(Secret{"sesame"});
  if (is_allowed) listener.allow_padding();
  caller.make_request();
  for (int count = 0; count < 40; ++count) EXPECT_TRUE(caller.pad());
  pass(listener, caller);
  EXPECT_FALSE(caller.pad());
  const wire::Bytes said = caller.take_output();
  for (std::span rest{said};
       listener.state() == in_progress && rest.size() >= listener.expected_bytes();) {
    const std::size_t bytes = listener.expected_bytes();
    listener.receive(rest.first(bytes));
    rest = rest.subspan(bytes);
  }
  return listener.state();
}

TEST(Handshake, TakesPaddingOnlyWhereAllowedAndStillNeedsTheSecret) {
  const Secret secret{"sesame"};
  // So that some proofs begin with a zero.
  for (int run = 0; run < 1000; ++run) ASSERT_EQ(state_after_padding(true, secret), succeeded);
  EXPECT_EQ(state_after_padding(false, secret), failed);
  EXPECT_NE(state_after_padding(true, Secret{"barley"}), succeeded);
}

TEST(Handshake, GivesEachDirectionOfEachConnectionItsOwnKey) {
  const Secret secret{"sesame"};
  const Exchange exchange{secret, secret};
  ASSERT_EQ(exchange.caller.state(), succeeded);
  ASSERT_EQ(exchange.listener.state(), succeeded);

  FrameHeader frame;
  exchange.caller.frame_sequences().sending.seal(frame, {});
  EXPECT_TRUE(exchange.listener.frame_sequences().receiving.check_header(frame));
  EXPECT_FALSE(exchange.caller.frame_sequences().receiving.check_header(frame));
  EXPECT_FALSE(Exchange(secret, secret).listener.frame_sequences().receiving.check_header(frame));

  wire::Bytes message(message_header_bytes);
  exchange.caller.message_macs().sending.seal(message);
  EXPECT_TRUE(exchange.listener.message_macs().receiving.check_header(message));
  EXPECT_FALSE(exchange.caller.message_macs().receiving.check_header(message));
  EXPECT_FALSE(Exchange(secret, secret).listener.message_macs().receiving.check_header(message));
}

TEST(Handshake, IsMisdirectedAtAnotherProcessOrForAnotherPurpose) {
  const Secret secret{"sesame"};
  for (const Callee other : {Callee{callee.purpose, 8}, Callee{Purpose::link, callee.id}}) {
    const Exchange exchange{secret, acceptor(secret, other)};
    EXPECT_EQ(exchange.caller.state(), misdirected);
    EXPECT_EQ(exchange.listener.state(), misdirected);
  }
}

TEST(Handshake, ANewcomersWordCountsOnlyAtTheAddressThatWasDialled) {
  const Secret secret{"sesame"};
  const auto outcome_at = [&](const os::Address& own) {
    return Exchange{secret, acceptor(secret, {callee.purpose, 8}, own)}.caller.state();
  };
  EXPECT_EQ(outcome_at(address("10.0.0.2")), failed);
  EXPECT_EQ(outcome_at(address("10.0.0.1", 7001)), failed);
  EXPECT_EQ(outcome_at(address("::ffff:10.0.0.1")), misdirected);
}

TEST(Handshake, ANewcomersWordCountsOnlyAtTheLocalSocketThatWasDialled) {
  const Secret secret{"sesame"};
  const auto outcome_at = [&](const char* name) {
    Handshake caller = Handshake::of_dialler(secret, callee, os::Address::local("relay-7"));
    Handshake listener = acceptor(secret, {callee.purpose, 8}, os::Address::local(name));
    pass(listener, caller);
    pass(caller, listener);
    pass(listener, caller);
    return caller.state();
  };
  EXPECT_EQ(outcome_at("relay-8"), failed);
  EXPECT_EQ(outcome_at("relay-7"), misdirected);
}

TEST(Handshake, ACallCannotBeReaddressedOnTheWay) {
  constexpr std::size_t purpose_offset = 16;
  constexpr std::size_t id_offset = 24;
  const Secret secret{"sesame"};
  for (const Callee other : {Callee{callee.purpose, 8}, Callee{Purpose::link, callee.id}}) {
    Handshake caller = dialler(secret);
    Handshake listener = acceptor(secret, other);
    pass(listener, caller);
    wire::Bytes answer = caller.take_output();
    answer[purpose_offset] = static_cast<std::byte>(other.purpose);
    answer[id_offset] = static_cast<std::byte>(other.id);
    listener.receive(answer);
    ASSERT_EQ(listener.callee(), other);
    EXPECT_EQ(listener.state(), failed);
  }
}

TEST(Handshake, FailsAtBothEndsWithAnotherSecretOrAnotherRun) {
  const Secret secret{"sesame"};
  for (const Secret& other : {Secret{"barley"}.narrowed(1), secret, secret.narrowed(2)}) {
    const Exchange exchange{other, secret.narrowed(1)};
    EXPECT_EQ(exchange.caller.state(), failed);
    EXPECT_EQ(exchange.listener.state(), failed);
    EXPECT_EQ(exchange.verdict, wire::Bytes(exchange.verdict.size()));
  }
}

TEST(Handshake, ARecordingFoolsNeitherEnd) {
  const Secret secret{"sesame"};
  const Exchange recording{secret, secret};
  Handshake listener = acceptor(secret);
  listener.receive(recording.answer);
  EXPECT_EQ(listener.state(), failed);

  Handshake caller = dialler(secret);
  caller.receive(recording.challenge);
  caller.receive(recording.verdict);
  EXPECT_EQ(caller.state(), failed);
}

TEST(Handshake, ADiallerIsNotFooledByItsOwnProof) {
  Handshake caller = dialler(Secret{"sesame"});
  Handshake impostor = acceptor(Secret{"barley"});
  pass(impostor, caller);
  const wire::Bytes answer = caller.take_output();
  caller.receive(std::span{answer}.last(caller.expected_bytes()));
  EXPECT_EQ(caller.state(), failed);
}

TEST(Handshake, ADiallerSaysNothingToAnotherProtocol) {
  Handshake caller = dialler(Secret{"sesame"});
  caller.receive(wire::Bytes(caller.expected_bytes(), std::byte{'x'}));
  EXPECT_EQ(caller.state(), failed);
  EXPECT_TRUE(caller.take_output().empty());
}

}  // namespace
}  // namespace relay
