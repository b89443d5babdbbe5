#include "os/usage.hpp"

#include <fcntl.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ctime>
#include <filesystem>
#include <fstream>

#include "os/text.hpp"

namespace relay::os {
namespace {

using std::chrono::microseconds;

/// Zero if that is no socket.
std::uint64_t cookie_of(int socket) {
  std::uint64_t cookie = 0;
  socklen_t length = sizeof cookie;
  return ::getsockopt(socket, SOL_SOCKET, SO_COOKIE, &cookie, &length) == 0 ? cookie : 0;
}

/// Takes a thread's folder in /proc. Zero if that can't be read.
microseconds time_denied_to(const std::string& thread) {
  const Descriptor file{::open((thread + "/schedstat").c_str(), O_RDONLY | O_CLOEXEC)};
  std::array<char, 80> text{};
  const char* const begin = text.data();
  const char* const end =
      begin + std::max<ssize_t>(::read(file.number(), text.data(), text.size()), 0);
  const char* const gap = std::find(begin, end, ' ');
  std::int64_t nanoseconds = 0;
  if (gap != end) std::from_chars(gap + 1, end, nanoseconds);
  return microseconds{nanoseconds / 1000};
}

/// Whether the program has told the kernel to keep that thread waiting, more than its first.
bool is_in_the_background(const std::filesystem::path& thread) {
  const int id = std::stoi(thread.filename());
  const auto niceness_of = [](int task) {
    return ::sched_getscheduler(task) == SCHED_IDLE ? PRIO_MAX : ::getpriority(PRIO_PROCESS, task);
  };
  return niceness_of(id) > niceness_of(::getpid());
}

}  // namespace

microseconds processor_time() {
  static_assert(CLOCKS_PER_SEC == 1'000'000);
  return microseconds{std::clock()};
}

std::uint64_t resident_bytes() {
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream{"/proc/self/statm"} >> mapped_pages >> resident_pages;
  return resident_pages * static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
}

microseconds DeniedTime::look() {
  decltype(by_thread_) latest;
  std::error_code error;
  for (std::filesystem::directory_iterator thread{"/proc/self/task", error};
       thread != std::filesystem::directory_iterator{}; thread.increment(error))
    latest.try_emplace(thread->path());
  if (error) return so_far_;
  microseconds longest{};
  for (auto& [thread, time] : latest) {
    const microseconds before = by_thread_[thread];
    time = std::max(before, time_denied_to(thread));
    if (time - before > longest && !is_in_the_background(thread)) longest = time - before;
  }
  by_thread_ = std::move(latest);
  return so_far_ += longest;
}

void StolenTime::update() {
  // Its first line is "cpu", and then user, nice, system, idle, iowait, irq, softirq and steal.
  std::array<std::int64_t, 8> ticks{};
  auto file = in_plain_locale(std::ifstream{"/proc/stat"});
  file.ignore(4);
  for (std::int64_t& count : ticks) file >> count;
  const std::int64_t served = ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6];
  if (!file || served <= served_ticks_) return;
  const microseconds own = processor_time();
  const double ratio = static_cast<double>(std::max<std::int64_t>(ticks[7] - stolen_ticks_, 0)) /
                       static_cast<double>(served - served_ticks_);
  so_far_ += std::chrono::duration_cast<microseconds>(ratio * (own - processor_time_));
  processor_time_ = own;
  served_ticks_ = served;
  stolen_ticks_ = ticks[7];
}

SocketGauge::SocketGauge(const Descriptor& socket)
    : number_(socket.number()), cookie_(cookie_of(number_)) {}

bool SocketGauge::is_open() const {
  return cookie_ != 0 && cookie_of(number_) == cookie_;
}

bool SocketGauge::read(auto& info) const {
  socklen_t length = sizeof info;
  // In this order, the record can't be that of a later socket with the same number.
  return ::getsockopt(number_, IPPROTO_TCP, TCP_INFO, &info, &length) == 0 && is_open();
}

std::optional<microseconds> SocketGauge::time_in_transit() const {
  tcp_info info{};
  if (!read(info)) return std::nullopt;
  return microseconds{info.tcpi_busy_time - info.tcpi_rwnd_limited};
}

std::uint64_t SocketGauge::bytes_carried() const {
  tcp_info info{};
  return read(info) ? info.tcpi_bytes_acked + info.tcpi_bytes_received : 0;
}

bool SocketGauge::is_unanswered() const {
  // Linux may put an acknowledgement off for 40 ms.
  constexpr unsigned patience_ms = 50;
  tcp_info info{};
  if (!read(info)) return false;
  // Bytes that can't leave this host are tried as probes.
  if (info.tcpi_probes > 0) return true;
  return info.tcpi_unacked > 0 && info.tcpi_last_ack_recv >= info.tcpi_last_data_sent &&
         (info.tcpi_retransmits > 0 || info.tcpi_last_data_sent > patience_ms);
}

}  // namespace relay::os
