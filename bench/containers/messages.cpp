// The calls of mailboxes, and the steps that all processes take together.
#include <array>
#include <deque>
#include <span>
#include <vector>

#include "common/job_failed.hpp"
#include "containers/trial.hpp"

namespace bench {
namespace {

using Pair = std::array<Word, 2>;

/// Without a division, which would take longer than the send.
relay::Rank rank_for(Word key, Word ranks) {
  return static_cast<relay::Rank>((key * 0x9e3779b97f4a7c15 >> 32) * ranks >> 32);
}

/// Item n causes items 2n and 2n + 1.
void time_fan_out(Trial& trial, const char* call, const relay::UpdateOptions& options) {
  const Word ranks = trial.job().size();
  const Word parents = trial.total() / 2;
  Word handled = 0;
  relay::Mailbox<Word> tree{trial.updates(),
                            [&](Word item, relay::Rank /*from*/) {
                              ++handled;
                              if (item > parents) return;
                              for (const Word child : {2 * item, 2 * item + 1})
                                tree.send(rank_for(child, ranks), child);
                            },
                            options};
  for (int round = 0; round < trial.settings().rounds; ++round) {
    trial.time_phase(call, [&] {
      if (trial.job().rank() == 0) tree.send(0, 1);
    });
    trial.check(std::exchange(handled, 0), 2 * parents + 1);
  }
}

void time_hops(Trial& trial, const char* call, Word idle_containers) {
  std::deque<relay::Array<Word>> idle;
  for (Word label = 0; label < idle_containers; ++label) {
    idle.emplace_back(trial.updates(), 1000, relay::UpdateOptions{.conveyor = {.label = label}});
  }
  const Word hops = std::min<Word>(trial.settings().items, 20'000);
  const relay::Rank next = (trial.job().rank() + 1) % trial.job().size();
  Word handled = 0;
  relay::Mailbox<Word> ring(trial.updates(), [&](Word left, relay::Rank /*from*/) {
    ++handled;
    if (left > 1) ring.send(next, left - 1);
  });
  const auto start = [&] {
    if (trial.job().rank() == 0) ring.send(next, hops);
  };
  for (int round = 0; round < trial.settings().rounds; ++round) {
    trial.time_phase(call, start, hops);
    trial.check(std::exchange(handled, 0), hops);
  }
}

}  // namespace

void time_mailboxes(Trial& trial) {
  const Word ranks = trial.job().size();
  {
    Word handled = 0;
    relay::Mailbox<Pair> pairs{trial.updates(),
                               [&](const Pair& pair, relay::Rank /*from*/) { handled += pair[1]; }};
    relay::ByteMailbox bytes{trial.updates(), 64,
                             [&](auto item, relay::Rank /*from*/) { handled += item.size(); }};
    for (int round = 0; round < trial.settings().rounds; ++round) {
      trial.time_each("mailbox send", [&](Word key) {
        pairs.send(rank_for(key, ranks), {key, 1});
      });
      trial.check(std::exchange(handled, 0), trial.total());
      for (const std::size_t size : {16, 64}) {
        std::array<Word, 8> item{};
        trial.time_each("byte mailbox send, " + std::to_string(size) + " bytes", [&](Word key) {
          bytes.send(rank_for(key, ranks), std::as_bytes(std::span{item}).first(size));
        });
        trial.check(std::exchange(handled, 0), size * trial.total());
      }
    }
  }
  time_fan_out(trial, "fan out", {});
  time_fan_out(trial, "fan out, with a large cap", {.overflow_bytes = 16 * trial.total() + 4096});
}

void time_steps(Trial& trial) {
  time_hops(trial, "one hop", 0);
  time_hops(trial, "one hop, beside 15 idle arrays", 15);

  const auto time_step = [&](const char* call, auto step) {
    constexpr int steps = 50;
    const auto repeat = [&] {
      for (int count = 0; count < steps; ++count) step();
    };
    for (int round = 0; round < 3; ++round) trial.time(call, repeat, steps);
  };
  const Word ranks = trial.job().size();
  Word wrong = 0;
  const auto use_array = [&](Word size) {
    relay::Array<Word> counts{trial.updates(), size};
    for (Word index = 0; index < ranks; ++index) counts.add(index, 1);
    trial.finish();
    wrong |= counts.local().values()[0] ^ ranks;
  };
  Word last_size = ranks;
  time_step("one array of a new size", [&] { use_array(++last_size); });
  time_step("one array made, used and destroyed", [&] { use_array(ranks); });
  const relay::Array<Word> unused{trial.updates(), ranks};
  time_step("one progress", [&] { trial.updates().begin_and_serve(); });
  time_step("one finish", [&] { trial.finish(); });

  relay::Collectives& all = trial.all();
  const Word rank = trial.job().rank();
  time_step("one barrier", [&] { wrong |= all.barrier() == relay::Status::done ? 0 : 1; });
  time_step("one broadcast", [&] { wrong |= result_of(all, all.broadcast(rank)); });
  time_step("one all_reduce", [&] { wrong |= trial.sum_over_job(1) ^ ranks; });
  time_step("one prefix_sum", [&] { wrong |= result_of(all, all.prefix_sum(Word{1})) ^ rank; });
  time_step("one all_gather", [&] { wrong |= result_of(all, all.all_gather(rank))[rank] ^ rank; });
  trial.check(wrong, 0);
}

}  // namespace bench
