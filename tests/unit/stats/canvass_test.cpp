#include "stats/canvass.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <future>
#include <thread>

#include "os/socket.hpp"

namespace relay::insight {
namespace {

TEST(Canvass, FindsThatACalleeIsGoneThoughItSentNoReset) {
  auto listener = os::Socket::listen(os::Address::parse("127.0.0.1", 0).value());
  const std::array addressees{Addressee{1, listener->own_address()}};
  auto responses = std::async(std::launch::async, [&] {
    return canvass(Secret{"a secret that is long enough"}, addressees, AskReading{}, 60s,
                   [](std::size_t /*index*/, const Reply& /*reply*/) { return true; });
  });

  std::optional<os::Socket> call;
  while (!(call = listener->accept())) std::this_thread::sleep_for(1ms);
  // A socket that is under repair closes without a word.
  const int on = 1;
  const bool closes_silently =
      ::setsockopt(call->descriptor().number(), IPPROTO_TCP, TCP_REPAIR, &on, sizeof on) == 0;
  listener.reset();
  call.reset();

  EXPECT_EQ(responses.get(), std::vector{Response::gone});
  if (!closes_silently) GTEST_SKIP() << "closing without a reset needs root";
}

}  // namespace
}  // namespace relay::insight
