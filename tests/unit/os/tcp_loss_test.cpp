// Loss is seen whether or not the kernel counts it in bytes.
#include "os/tcp_loss.hpp"

#include <gtest/gtest.h>
#include <linux/tcp.h>
#include <linux/version.h>

#include <array>

namespace relay::os {
namespace {

TEST(TcpLossTest, CountsWholePacketsOnLinux418) {
  constexpr std::size_t given_bytes = 200;
  std::array<tcp_info, 2> room{};
  room[0].tcpi_total_retrans = 10;
  room[0].tcpi_snd_mss = 1400;
  EXPECT_EQ(lost_bytes_in(std::as_bytes(std::span{room}).first(given_bytes)), 14'000);
}

#if LINUX_VERSION_CODE >= KERNEL_VERSION(4, 19, 0)
TEST(TcpLossTest, LeavesOutWhatCameTwiceOnLaterKernels) {
  tcp_info info{};
  info.tcpi_total_retrans = 10;
  info.tcpi_snd_mss = 1400;
  info.tcpi_bytes_retrans = 5000;
  info.tcpi_dsack_dups = 4;
  EXPECT_EQ(lost_bytes_in(std::as_bytes(std::span{&info, 1})), 3000);
}
#endif

}  // namespace
}  // namespace relay::os
