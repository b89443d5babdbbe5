// The packed form is the length, and then for each eight bytes a mask and those that are not zero.
#include "state/zero_bytes.hpp"

#include <cstddef>
#include <cstdint>

namespace relay::state {

detail::Bytes drop_zero_bytes(std::string_view bytes) {
  detail::Bytes packed = detail::encode(std::uint64_t{bytes.size()});
  std::size_t mask_at = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    if (index % 8 == 0) {
      mask_at = packed.size();
      packed.push_back(0);
    }
    if (bytes[index] == 0) continue;
    packed[mask_at] = static_cast<char>(packed[mask_at] | 1 << index % 8);
    packed.push_back(bytes[index]);
  }
  return packed;
}

detail::Bytes restore_zero_bytes(std::string_view packed) {
  detail::Reader reader{packed};
  detail::Bytes bytes(reader.take<std::uint64_t>(), 0);
  std::uint8_t mask = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index, mask >>= 1) {
    if (index % 8 == 0) reader.take_into(mask);
    if ((mask & 1) != 0) reader.take_into(bytes[index]);
  }
  return bytes;
}

}  // namespace relay::state
