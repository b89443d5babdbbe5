#include "link/window_margin.hpp"

#include <algorithm>

namespace relay {
namespace {

constexpr std::size_t steady_packets = 3;
/// One this large takes hardly more memory than its bytes, so it can't outgrow a promise. Such
/// packets may wait in the send buffer, which spares a shared core many wake-ups.
constexpr std::size_t large_packet_bytes = 32 << 10;
constexpr Duration shortest_pause = 100us;
constexpr Duration longest_pause = 100ms;

std::size_t minus(std::size_t whole, std::size_t part) {
  return whole - std::min(whole, part);
}

}  // namespace

std::size_t WindowMargin::admit(std::size_t wanted, const os::SendWindow& window) {
  if (!doubtful_bytes_) doubtful_bytes_ = window.bytes > socket_bytes_ ? window.bytes : 0;
  widest_window_bytes_ = std::max(widest_window_bytes_, std::min(window.bytes, socket_bytes_));
  const std::size_t margin_bytes = *doubtful_bytes_ > 0 ? window.bytes : widest_window_bytes_ / 4;
  clear_bytes_ = minus(window.bytes, window.queued_bytes + margin_bytes);

  const std::size_t packets =
      std::max(clear_bytes_ / window.packet_bytes, minus(steady_packets, window.queued_packets));
  const bool is_one_large_packet = wanted >= large_packet_bytes && wanted <= window.packet_bytes;
  const std::size_t admitted = is_one_large_packet || is_clear_for(wanted)
                                   ? wanted
                                   : std::min(wanted, packets * window.packet_bytes);
  if (admitted > 0) held_since_ = never;
  return admitted;
}

/// By the time waited, and not by the number of looks: every packet that arrives prompts one.
Time WindowMargin::next_look(Time now) {
  held_since_ = std::min(held_since_, now);
  return now + std::clamp((now - held_since_) / 2, shortest_pause, longest_pause);
}

void WindowMargin::note_written(std::size_t bytes) {
  clear_bytes_ = minus(clear_bytes_, bytes);
  if (doubtful_bytes_) doubtful_bytes_ = minus(*doubtful_bytes_, bytes);
}

}  // namespace relay
