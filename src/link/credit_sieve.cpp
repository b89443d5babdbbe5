#include "link/credit_sieve.hpp"

#include <algorithm>
#include <cstring>

namespace relay {

std::size_t CreditSieve::resume(std::span<std::byte> room) const {
  std::copy_n(unfinished_header_.data(), unfinished_bytes_, room.data());
  return unfinished_bytes_;
}

std::size_t CreditSieve::sift(std::span<std::byte> bytes, Credit& credit) {
  std::span<const std::byte> rest = bytes;
  std::size_t kept_bytes = 0;
  const auto keep = [&](std::size_t count) {
    std::byte* const place = bytes.data() + kept_bytes;
    if (place != rest.data()) std::memmove(place, rest.data(), count);
    kept_bytes += count;
    rest = rest.subspan(count);
  };

  while (true) {
    const std::size_t payload_bytes = std::min(payload_bytes_left_, rest.size());
    keep(payload_bytes);
    payload_bytes_left_ -= payload_bytes;
    if (rest.size() < frame_header_bytes) break;

    const auto header = sequence_.check_header(rest);
    if (!header || !credit.hear(header->credit)) {
      has_found_damage_ = true;
      return kept_bytes;
    }
    if (header->is_bare_credit()) {
      rest = rest.subspan(frame_header_bytes);
    } else {
      keep(frame_header_bytes);
      payload_bytes_left_ = header->payload_bytes;
      sequence_.skip();
    }
  }
  std::ranges::copy(rest, unfinished_header_.begin());
  unfinished_bytes_ = rest.size();
  return kept_bytes;
}

}  // namespace relay
