// XXH3, with the widest instructions that this processor turns out to have.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace relay {

std::uint64_t checksum(std::span<const std::byte> bytes, std::uint64_t seed);

}  // namespace relay
