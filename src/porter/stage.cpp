#include "porter/stage.hpp"

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "link/footprint.hpp"

#if defined(__SSE2__)
#include <emmintrin.h>
#endif

#include "knob.hpp"
#include <immintrin.h>
namespace relay {
namespace {

#if defined(__SSE2__)
constexpr bool can_bypass_cache = true;

/// Both ends are aligned, and `bytes` is a whole number of lines.
void copy_past_cache(std::byte* target, const std::byte* source, std::size_t bytes) {
  auto* const to = reinterpret_cast<__m128i*>(target);
  const auto* const from = reinterpret_cast<const __m128i*>(source);
#pragma GCC unroll 4
  for (std::size_t index = 0; index < bytes / sizeof(__m128i); ++index) {
    _mm_stream_si128(to + index, _mm_load_si128(from + index));
  }
}

/// Such stores are not ordered by the atomic store that publishes them.
void order_copies() {
  _mm_sfence();
}
#else
constexpr bool can_bypass_cache = false;

void copy_past_cache(std::byte* target, const std::byte* source, std::size_t bytes) {
  std::memcpy(target, source, bytes);
}

void order_copies() {}
#endif

}  // namespace

//(Stage) <= stage_bytes);

bool Stage::suits(std::size_t room_bytes, std::size_t record_bytes) {
  return can_bypass_cache && room_bytes >= 4 * window_bytes && record_bytes <= window_bytes / 2;
}

detail::WriteWindow Stage::open(std::span<std::byte> room, std::size_t record_bytes) {
  room_ = room;
  copied_bytes_ = 0;
  waiting_ = buffer_.data() + reinterpret_cast<std::uintptr_t>(room.data()) % line_bytes;
  whole_window_bytes_ = KNOB("STAGE",1024) / record_bytes * record_bytes;
  return window_from(waiting_);
}

detail::WriteWindow Stage::refill(detail::WriteWindow full) {
  if (filled_bytes(full.next) == room_.size()) return full;

  // The rest of the room's first line belongs to earlier records, which may be in use.
  if (waiting_ != buffer_.data()) {
    const auto head_bytes = static_cast<std::size_t>(buffer_.data() + line_bytes - waiting_);
    std::memcpy(room_.data(), waiting_, head_bytes);
    copied_bytes_ = head_bytes;
    waiting_ += head_bytes;
  }
  const auto waiting_bytes = static_cast<std::size_t>(full.next - waiting_);
  const std::size_t whole_lines_bytes = waiting_bytes / line_bytes * line_bytes;
  copy_past_cache(room_.data() + copied_bytes_, waiting_, whole_lines_bytes);
  copied_bytes_ += whole_lines_bytes;
  std::memcpy(buffer_.data(), waiting_ + whole_lines_bytes, line_bytes);
  waiting_ = buffer_.data();
  return window_from(waiting_ + waiting_bytes - whole_lines_bytes);
}

void Stage::close(const std::byte* next) {
  std::memcpy(room_.data() + copied_bytes_, waiting_, static_cast<std::size_t>(next - waiting_));
  if (copied_bytes_ > 0) order_copies();
}

detail::WriteWindow Stage::window_from(std::byte* next) const {
  return {next, next + std::min(whole_window_bytes_, room_.size() - filled_bytes(next))};
}

}  // namespace relay
