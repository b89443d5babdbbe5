// A conveyor behind either C header. Each picks at random among its calls that do the same job,
// and complains of any answer that its header does not allow.
#pragma once

#include <memory>
#include <random>
#include <span>
#include <string_view>
#include <vector>

#include "../client/diary.hpp"
#include "relay.h"

namespace audit::soak {

using Bytes = std::span<const std::byte>;

constexpr std::size_t max_fixed_bytes = 1024;
/// Larger than any buffer.
constexpr std::size_t max_elastic_bytes = 300'000;
/// In place of an epoch's item size, if each item has its own.
constexpr std::size_t any_size = 0;

struct Arrival {
  Bytes item;  ///< Valid until the next pull.
  int from;
};

class Lane {
 public:
  Lane(Diary& diary, bool is_elastic) : diary_(diary), is_elastic_(is_elastic) {}
  virtual ~Lane() = default;

  /// Whether begin() and reset() wait for every process.
  virtual bool has_barriers() const = 0;
  /// These two return false if they found that the job had failed.
  virtual bool begin(std::size_t item_bytes, relay::Ending ending) = 0;
  virtual bool reset() = 0;

  /// The items lie end to end, and one of any size comes alone. Returns how many were accepted.
  virtual std::size_t push(std::span<const int> targets, Bytes items) = 0;
  virtual std::vector<Arrival> pull(std::size_t most) = 0;
  /// Only after a pull of one item at most.
  virtual void unpull() = 0;
  virtual relay::Status advance(bool is_closed) = 0;

  /// Makes calls that must be rejected in the middle of an epoch, and must do it no harm.
  virtual void misuse(bool refuses_pushes) = 0;
  /// Checks what is promised of an epoch that has ended.
  virtual void check_ended(relay::Status outcome, Word accepted, Word delivered) = 0;

 protected:
  bool one_in(Word odds) { return random_() % odds == 0; }

  void expect(bool holds, std::string_view promise) {
    if (!holds) diary_.complain("states", "it is not so that " + std::string{promise});
  }

  Diary& diary_;
  const bool is_elastic_;
  std::size_t item_bytes_ = 0;
  std::vector<std::byte> scratch_ = std::vector<std::byte>(max_elastic_bytes + 1);

 private:
  std::minstd_rand random_{static_cast<unsigned>(getpid())};
};

/// The key is the same in every process, and draws the options.
std::unique_ptr<Lane> make_relay_lane(relay_job* job, bool is_elastic, Word key, Diary& diary);
std::unique_ptr<Lane> make_convey_lane(bool survives, bool is_elastic, Word key, Diary& diary);

}  // namespace audit::soak
