// The handshake succeeds only between two live holders of one secret.
#include "link/handshake.hpp"

#include <gtest/gtest.h>

namespace relay {
namespace {

using enum Handshake::Role;
using enum Handshake::State;

/// Returns what was said.
wire::Bytes pass(Handshake& from, Handshake& to) {
  wire::Bytes bytes = from.take_output();
  EXPECT_EQ(bytes.size(), to.expected_bytes());
  to.receive(bytes);
  return bytes;
}

struct Exchange {
  Exchange(const Secret& callers, const Secret& listeners)
      : caller(dialler, callers), listener(acceptor, listeners) {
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

TEST(Handshake, GivesEachDirectionOfEachConnectionItsOwnKey) {
  const Secret secret{"sesame"};
  const Exchange exchange{secret, secret};
  ASSERT_EQ(exchange.caller.state(), succeeded);
  ASSERT_EQ(exchange.listener.state(), succeeded);

  wire::Bytes frame(frame_header_bytes);
  exchange.caller.frame_sequences().sending.seal(frame);
  EXPECT_TRUE(exchange.listener.frame_sequences().receiving.check_header(frame));
  EXPECT_FALSE(exchange.caller.frame_sequences().receiving.check_header(frame));
  EXPECT_FALSE(Exchange(secret, secret).listener.frame_sequences().receiving.check_header(frame));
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
  Handshake listener{acceptor, secret};
  listener.receive(recording.answer);
  EXPECT_EQ(listener.state(), failed);

  Handshake caller{dialler, secret};
  caller.receive(recording.challenge);
  caller.receive(recording.verdict);
  EXPECT_EQ(caller.state(), failed);
}

TEST(Handshake, ADiallerIsNotFooledByItsOwnProof) {
  Handshake caller{dialler, Secret{"sesame"}};
  Handshake impostor{acceptor, Secret{"barley"}};
  pass(impostor, caller);
  const wire::Bytes answer = caller.take_output();
  caller.receive(std::span{answer}.last(caller.expected_bytes()));
  EXPECT_EQ(caller.state(), failed);
}

TEST(Handshake, ADiallerSaysNothingToAnotherProtocol) {
  Handshake caller{dialler, Secret{"sesame"}};
  caller.receive(wire::Bytes(caller.expected_bytes(), std::byte{'x'}));
  EXPECT_EQ(caller.state(), failed);
  EXPECT_TRUE(caller.take_output().empty());
}

}  // namespace
}  // namespace relay
