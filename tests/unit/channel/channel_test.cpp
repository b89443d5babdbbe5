// A channel on real sockets: its messages, its descriptors and each way it can end.
#include "channel/channel.hpp"

#include <gtest/gtest.h>

#include "../frames.hpp"
#include "../sockets.hpp"
#include "os/mapping.hpp"

namespace relay {
namespace {

using enum Channel::State;
using test::eventually;

class ChannelTest : public testing::Test {
 protected:
  void connect(os::Socket listener, const char* diallers_secret = "sesame",
               Callee callee = test::somebody) {
    dialler = Channel::dial(poller, listener.own_address(), Secret{diallers_secret}, callee);
    std::optional<os::Socket> socket;
    ASSERT_TRUE(eventually(poller, [&] { return (socket = listener.accept()).has_value(); }));
    acceptor = Channel::accept(poller, std::move(*socket), Secret{"sesame"}, {test::somebody});
  }

  void open_over(os::Socket listener) {
    connect(std::move(listener));
    ASSERT_TRUE(run_until([&] { return dialler->state() == open && acceptor->state() == open; }));
  }

  template <typename Condition>
  bool run_until(Condition condition) {
    return eventually(poller, [&] {
      if (dialler) dialler->receive();
      while (auto message = acceptor->receive()) received.push_back(std::move(*message));
      return condition();
    });
  }

  bool run_until_closed() {
    return run_until([&] { return acceptor->is_closed(); });
  }

  os::Poller poller;
  std::unique_ptr<Channel> dialler;
  std::unique_ptr<Channel> acceptor;
  std::vector<wire::Bytes> received;
};

TEST_F(ChannelTest, MessagesOfAnySizeQueuedBeforeItOpensArriveWholeAndInOrder) {
  connect(test::listen_on_loopback());
  const std::vector<wire::Bytes> sent{
      wire::encode(1), {}, wire::Bytes(16 << 20, std::byte{7}), wire::encode(2)};
  for (const wire::Bytes& message : sent) dialler->send(message);
  ASSERT_TRUE(run_until([&] { return received.size() == sent.size(); }));
  EXPECT_TRUE(received == sent);
  EXPECT_TRUE(dialler->is_flushed());
}

TEST_F(ChannelTest, AWrongSecretIsDeniedAtBothEndsAndDeliversNothing) {
  connect(test::listen_on_loopback(), "barley");
  dialler->send(wire::encode(1));
  ASSERT_TRUE(run_until([&] { return dialler->is_closed(); }));
  EXPECT_EQ(dialler->state(), denied);
  EXPECT_EQ(acceptor->state(), denied);
  EXPECT_TRUE(received.empty());
}

TEST_F(ChannelTest, ACallForSomebodyElseIsDeniedAsMisdirectedAndDeliversNothing) {
  connect(test::listen_on_loopback(), "sesame", {test::somebody.purpose, test::somebody.id + 1});
  dialler->send(wire::encode(1));
  ASSERT_TRUE(run_until([&] { return dialler->is_closed(); }));
  EXPECT_EQ(dialler->state(), denied);
  EXPECT_EQ(acceptor->state(), denied);
  EXPECT_TRUE(dialler->was_misdirected());
  EXPECT_TRUE(received.empty());
}

TEST_F(ChannelTest, ACallToNobodyIsRefused) {
  const os::Address address = test::listen_locally().own_address();
  EXPECT_EQ(Channel::dial(poller, address, Secret{"sesame"}, test::somebody)->state(), refused);
}

TEST_F(ChannelTest, LastWordsArriveEvenAfterASendHasFailed) {
  open_over(test::listen_locally());
  dialler->send(wire::encode(1));
  dialler.reset();
  acceptor->send(wire::encode(2));
  ASSERT_TRUE(run_until_closed());
  EXPECT_EQ(received, std::vector<wire::Bytes>{wire::encode(1)});
}

TEST_F(ChannelTest, TellsAnOrderlyEndFromAReset) {
  for (const bool is_reset : {false, true}) {
    open_over(test::listen_on_loopback());
    // A bare socket closes as it does at an exit. A channel that is destroyed resets it.
    if (!is_reset) std::move(*dialler).dismantle();
    dialler.reset();
    ASSERT_TRUE(run_until_closed());
    EXPECT_EQ(acceptor->state(), is_reset ? broken : finished);
  }
}

TEST_F(ChannelTest, StrayBytesBreakIt) {
  open_over(test::listen_on_loopback());
  dialler->socket().send(wire::Bytes(message_header_bytes));
  ASSERT_TRUE(run_until_closed());
  EXPECT_EQ(acceptor->state(), broken);
  EXPECT_TRUE(received.empty());
}

TEST_F(ChannelTest, AMessageOfTheWrongTypeBreaksIt) {
  open_over(test::listen_locally());
  dialler->send(wire::encode(std::string{"not a number"}));
  acceptor->recheck();
  EXPECT_FALSE(acceptor->receive_as<int>());
  EXPECT_EQ(acceptor->state(), broken);
}

TEST_F(ChannelTest, ADescriptorArrivesOnceWithALongMessage) {
  open_over(test::listen_locally());
  const os::Descriptor memory = os::make_shared_memory(4096);
  dialler->send(wire::Bytes(4 << 20), {memory.number()});
  ASSERT_TRUE(run_until([&] { return !received.empty(); }));
  const auto descriptors = acceptor->take_descriptors();
  ASSERT_EQ(descriptors.size(), 1U);
  EXPECT_NO_THROW(os::Mapping::shared(descriptors.front(), 4096));
}

TEST_F(ChannelTest, ItsSocketCarriesOnWithTheFirstFrame) {
  open_over(test::listen_locally());
  dialler->send(wire::encode(1));
  FrameSequence sending = dialler->frame_sequences().sending;
  wire::Bytes frame = test::sealed(sending, {}, {wire::Bytes(1)});
  dialler->leave_poller();
  os::Socket diallers = std::move(*dialler).dismantle();
  diallers.send(frame);
  acceptor->recheck();
  ASSERT_EQ(acceptor->receive_as<int>(), 1);
  const FrameSequence receiving = acceptor->frame_sequences().receiving;
  acceptor->leave_poller();
  frame.assign(frame.size(), {});
  ASSERT_EQ(std::move(*acceptor).dismantle().receive(frame).bytes, frame.size());
  EXPECT_TRUE(receiving.check_header(test::header_of(frame)));
}

}  // namespace
}  // namespace relay
