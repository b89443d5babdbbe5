// How the driver steers the clients: a mapped file, so that steering does not depend on Relay.
// job.py writes the first three words.
#pragma once

#include <atomic>

#include "record.hpp"

namespace audit {

enum class Mode : Word { mixed, brief, flood, stop };

enum class Order : Word {
  none,
  leave,
  exit,
  abort,
  abandon,
  regroup,
  wrong_size,
  die_when_done,
  pause_when_done,
  drop_an_item,
  crawl_to_the_end,
  compute,
};

class Control {
 public:
  explicit Control(const std::string& folder) : file_(folder + "/control", word_count) {}

  Mode wanted_mode() const { return Mode{word(mode_word).load()}; }

  void want(Mode mode) { word(mode_word).store(static_cast<Word>(mode)); }

  /// The first process to reach a round fixes its mode for all. Rounds count from 1.
  Mode mode_of_round(int generation, Word round) {
    const auto latest = word(first_round_word + generation);
    Word seen = latest.load();
    while (seen >> mode_bits < round) {
      const Word mine = round << mode_bits | static_cast<Word>(wanted_mode());
      if (latest.compare_exchange_strong(seen, mine)) seen = mine;
    }
    return Mode{seen & ((1 << mode_bits) - 1)};
  }

  /// Each order is handed out once, to the process that it names.
  Order take_order() {
    Word addressee = getpid();
    if (!word(addressee_word).compare_exchange_strong(addressee, 0)) return Order::none;
    return Order{word(order_word).load()};
  }

 private:
  enum : std::size_t { mode_word, order_word, addressee_word, first_round_word, word_count = 512 };
  static constexpr int mode_bits = 2;

  std::atomic_ref<Word> word(std::size_t index) const {
    return std::atomic_ref<Word>{file_.words()[index]};
  }

  MappedWords file_;
};

}  // namespace audit
