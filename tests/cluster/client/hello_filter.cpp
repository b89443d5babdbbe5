#include "hello_filter.hpp"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <sys/socket.h>

#include <array>

#include "job/messages.hpp"

namespace cluster {

void drop_hellos(int listener) {
  const auto least_hello_bytes = static_cast<std::uint32_t>(
      relay::message_header_bytes + relay::wire::encode(relay::Message{relay::Hello{}}).size());
  constexpr std::uint32_t place_of_header_length = 12;
  std::array<sock_filter, 9> steps{
      {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, place_of_header_length),
       BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 4), BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, 4),
       BPF_STMT(BPF_MISC | BPF_TAX, 0), BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
       BPF_STMT(BPF_ALU | BPF_SUB | BPF_X, 0),
       BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, least_hello_bytes, 1, 0),
       BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog filter{steps.size(), steps.data()};
  EXPECT_EQ(::setsockopt(listener, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
}

}  // namespace cluster
