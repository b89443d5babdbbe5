#include "porter/stage.hpp"

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <immintrin.h>

#include "link/footprint.hpp"
#include "os/streaming_copy.hpp"
#include "os/trial.hpp"

namespace relay {



[[gnu::target("avx2")]] static void copy_wide(std::byte* to, const std::byte* from, std::size_t bytes) {
  for (std::size_t at = 0; at < bytes; at += 64) {
    const __m256i low = _mm256_loadu_si256((const __m256i*)(from + at)), high = _mm256_loadu_si256((const __m256i*)(from + at + 32));
    _mm256_stream_si256((__m256i*)(to + at), low);
    _mm256_stream_si256((__m256i*)(to + at + 32), high);
  }
}

bool Stage::suits(std::size_t room_bytes, std::size_t record_bytes) {
  return os::can_bypass_cache && room_bytes >= 3 * window_bytes && record_bytes <= window_bytes / 2;
}

std::span<std::byte> Stage::open(std::span<std::byte> room, std::size_t record_bytes) {
  room_ = room;
  if (KNOB(34, TLB, 0)) __builtin_prefetch((void*)std::min(std::uintptr_t(room.data()) | 4095, std::uintptr_t(&room.back())), 1);
  copied_bytes_ = 0;
  waiting_ = buffer_.data() + reinterpret_cast<std::uintptr_t>(room.data()) % line_bytes;
  whole_window_bytes_ = KNOB(28, WIN, 1024) / record_bytes * record_bytes;
  record_bytes_ = record_bytes;
  return window_from(waiting_);
}

std::span<std::byte> Stage::refill(std::byte* next) {
  if (filled_bytes(next) >= room_.size()) return {next, next};

  // The rest of the room's first line belongs to earlier records, which may be in use.
  if (waiting_ != buffer_.data()) {
    const auto head_bytes = static_cast<std::size_t>(buffer_.data() + line_bytes - waiting_);
    std::memcpy(room_.data(), waiting_, head_bytes);
    copied_bytes_ = head_bytes;
    waiting_ += head_bytes;
  }
  const auto waiting_bytes = static_cast<std::size_t>(next - waiting_);
  const std::size_t whole_lines_bytes = waiting_bytes / line_bytes * line_bytes;
  if (KNOB(33, AVX, 0)) copy_wide(room_.data() + copied_bytes_, waiting_, whole_lines_bytes); else
  os::copy_past_cache(room_.data() + copied_bytes_, waiting_, whole_lines_bytes);
  if (KNOB(34, TLB, 0)) {
    const auto at = reinterpret_cast<std::uintptr_t>(room_.data() + copied_bytes_ + whole_lines_bytes);
    const auto end = reinterpret_cast<std::uintptr_t>(&room_.back());
    if ((at - 1) / 4096 != std::min(at + 1400, end) / 4096) __builtin_prefetch((void*)std::min((at + 1400) | 4095, end), 0, 0);
  }
  copied_bytes_ += whole_lines_bytes;
  std::memcpy(buffer_.data(), waiting_ + whole_lines_bytes, line_bytes);
  waiting_ = buffer_.data();
  return window_from(waiting_ + waiting_bytes - whole_lines_bytes);
}

void Stage::close(const std::byte* next) {
  // After a refill the rest begins on a line. Before one, the few records had better stay cached.
  const auto bytes = static_cast<std::size_t>(next - waiting_);
  if (KNOB(15, TAIL, 0) == 1 && copied_bytes_ > 0) {
    os::copy_past_cache(room_.data() + copied_bytes_, waiting_, round_up(bytes, line_bytes));
    return os::order_copies();
  }
  const std::size_t whole_lines_bytes = copied_bytes_ > 0 && bytes > 128 ? bytes / line_bytes * line_bytes : 0;
  std::byte* const rest = room_.data() + copied_bytes_;
  os::copy_past_cache(rest, waiting_, whole_lines_bytes);
  std::memcpy(rest + whole_lines_bytes, waiting_ + whole_lines_bytes, bytes - whole_lines_bytes);
  if (copied_bytes_ > 0) os::order_copies();
}

std::span<std::byte> Stage::window_from(std::byte* next) const {
  if (KNOB(15, TAIL, 0) == 2) {
    const std::size_t left = room_.size() - filled_bytes(next);
    if (left > record_bytes_) return {next, std::min(whole_window_bytes_, left - record_bytes_)};
    __builtin_prefetch(&room_[copied_bytes_], 1);
    __builtin_prefetch(&room_.back(), 1);
  }
  return {next, std::min(whole_window_bytes_, room_.size() - filled_bytes(next))};
}

}  // namespace relay
