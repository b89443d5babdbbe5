// Times calls of the containers on one size of input, and checks their results.
#pragma once

#include <cstdint>
#include <functional>
#include <relay/relay.hpp>
#include <span>
#include <string>
#include <utility>
#include <vector>

namespace bench {

using Word = std::uint64_t;

class Trial {
 public:
  struct Settings {
    /// For each thread.
    std::uint64_t items = 6'000'000;
    /// How often containers are made anew, and how often each is then used.
    int runs = 3;
    int rounds = 1;
    int threads = 1;
  };

  Trial(const relay::Job& job, const Settings& settings);

  relay::Updates& updates() { return updates_; }
  relay::Collectives& all() { return all_; }
  const relay::Job& job() const { return updates_.job(); }
  const Settings& settings() const { return settings_; }

  /// This process's. They are drawn below key_limit(), so that each comes about three times.
  std::span<const Word> keys() const { return keys_; }
  Word key_limit() const { return total() / 3 + 1; }
  /// Counts the keys of all processes.
  Word total() const { return settings_.items * settings_.threads * job().size(); }

  /// The slowest process's time counts. It is divided by `units`, by default the items.
  void time(const std::string& call, const std::function<void()>& work, std::uint64_t units = 0);
  /// The same, with the finish() that follows.
  void time_phase(const std::string& call, const std::function<void()>& work,
                  std::uint64_t units = 0);
  /// A phase that calls use(key) for each key.
  void time_each(const std::string& call, auto use) {
    time_phase(call, [&] {
      for (const Word key : keys()) use(key);
    });
  }

  void finish();
  Word sum_over_job(Word own);
  /// Throws unless the sum over the job is as expected.
  void check(Word own, Word expected);

  /// A line for each call: its name, and the median and the worst of its nanoseconds for a unit.
  void print();

 private:
  relay::Collectives all_;
  relay::Updates updates_;
  Settings settings_;
  std::vector<Word> keys_;
  std::vector<std::pair<std::string, std::vector<double>>> samples_;
  std::string last_call_;
};

void time_arrays(Trial& trial);
void time_maps(Trial& trial);
void time_lists(Trial& trial);
void time_threads(Trial& trial);
void time_mailboxes(Trial& trial);
void time_steps(Trial& trial);

}  // namespace bench
