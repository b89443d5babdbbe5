#include "os/tcp_loss.hpp"

#include <linux/tcp.h>

#include <cstddef>
#include <cstring>
#include <optional>

namespace relay::os {
namespace {

/// Of tcpi_bytes_retrans and tcpi_dsack_dups. Linux 4.18 and its headers have neither.
constexpr std::size_t resent_bytes_offset = 208;
constexpr std::size_t needless_offset = 216;
/// Of tcpi_rcv_ooopack, likewise.
constexpr std::size_t out_of_order_offset = 224;

template <typename Field>
std::optional<Field> field_at(std::span<const std::byte> info, std::size_t offset) {
  if (info.size() < offset + sizeof(Field)) return std::nullopt;
  Field field{};
  std::memcpy(&field, &info[offset], sizeof field);
  return field;
}

}  // namespace

std::uint64_t lost_bytes_in(std::span<const std::byte> info) {
  const auto count_at = [&](std::size_t offset) -> std::uint64_t {
    return field_at<std::uint32_t>(info, offset).value_or(0);
  };
  const std::uint64_t resent = count_at(offsetof(tcp_info, tcpi_total_retrans));
  const std::uint64_t needless = count_at(needless_offset);
  if (resent <= needless) return 0;
  const auto resent_bytes = field_at<std::uint64_t>(info, resent_bytes_offset);
  return (resent - needless) *
         (resent_bytes ? *resent_bytes / resent : count_at(offsetof(tcp_info, tcpi_snd_mss)));
}

std::uint32_t troubled_packets_in(std::span<const std::byte> info) {
  const auto count_at = [&](std::size_t offset) {
    return field_at<std::uint32_t>(info, offset).value_or(0);
  };
  return count_at(offsetof(tcp_info, tcpi_total_retrans)) - count_at(needless_offset) +
         count_at(out_of_order_offset);
}

}  // namespace relay::os
