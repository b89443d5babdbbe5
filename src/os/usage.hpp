// What the kernel has counted of this process's waits for its processor and its network.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "os/descriptor.hpp"

namespace relay::os {

/// Of all its threads.
std::chrono::microseconds processor_time();

/// With all of the memory that it shares. 0 if that can't be read.
std::uint64_t resident_bytes();

/// For how long this process has been ready to run, and not running. Any thread may do its work, so
/// between two looks the one counts that has waited longest. A sum would grow with the threads that
/// wait at once.
class DeniedTime {
 public:
  /// Since the process began. It stands still while that can't be read.
  std::chrono::microseconds look();

 private:
  std::chrono::microseconds so_far_{};
  std::map<std::string, std::chrono::microseconds> by_thread_;
};

/// This process's share of the time that a hypervisor has taken from the host.
class StolenTime {
 public:
  void update();
  /// As of the last update.
  std::chrono::microseconds so_far() const { return so_far_; }

 private:
  std::chrono::microseconds so_far_{};
  std::chrono::microseconds processor_time_{};
  std::int64_t served_ticks_ = 0;
  std::int64_t stolen_ticks_ = 0;
};

/// Lets any thread look at a TCP socket that another owns, and may close at any time.
class SocketGauge {
 public:
  explicit SocketGauge(const Descriptor& socket);

  /// No other socket of this host has the same.
  std::uint64_t cookie() const { return cookie_; }
  bool is_open() const;
  /// For how long it has had data that the network had yet to carry. Nothing once it is closed, or
  /// if it is not TCP's.
  std::optional<std::chrono::microseconds> time_in_transit() const;
  /// Those that have arrived, in either direction. Zero once it is closed.
  std::uint64_t bytes_carried() const;
  /// The peer's kernel is overdue with its answer to what was sent last.
  bool is_unanswered() const;

 private:
  bool read(auto& info) const;

  int number_;
  std::uint64_t cookie_;
};

}  // namespace relay::os
