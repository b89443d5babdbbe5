// Rank 1's handler sends to rank 2 through its own mailbox. The argument names the case.
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <relay/relay.hpp>
#include <string_view>
#include <thread>

namespace {

using namespace std::chrono_literals;
using Word = std::uint64_t;

/// Rank 2 rests while rank 0 feeds rank 1.
bool grows_in_a_pause(relay::Updates& updates, relay::Rank self) {
  bool has_grown = false;
  relay::Mailbox<Word> post{updates, [&](Word item, relay::Rank /*from*/) {
                              for (int copy = 0; self == 1 && copy < 100; ++copy)
                                post.send(2, item);
                              has_grown =
                                  has_grown || (self == 1 && updates.backlog_bytes() > 100 << 20);
                            }};
  if (self == 2) std::this_thread::sleep_for(5s);
  for (Word item = 0; self == 0 && item < 100'000; ++item) post.send(1, item);
  return updates.finish() == relay::Status::done && has_grown;
}

/// Ranks 1 and 2 fill most of their caps, while rank 0 is outside Relay.
bool waits_for_a_bystander(relay::Updates& updates, relay::Rank self) {
  constexpr Word items = 950'000;
  Word handled = 0;
  relay::Mailbox<Word> post{updates,
                            [&](Word item, relay::Rank from) {
                              if (++handled > items) return;
                              post.send(from, item);
                              post.send(from, item);
                            },
                            {.overflow_bytes = 16 << 20}};
  if (self == 0) std::this_thread::sleep_for(7s);
  if (self == 1) post.send(2, 0);
  const auto end = std::chrono::steady_clock::now() + 5s;
  while (self == 1 && handled < items && std::chrono::steady_clock::now() < end) updates.progress();
  const bool has_waited = self == 1 && handled < items;
  return updates.finish() == relay::Status::done && has_waited;
}

}  // namespace

int main(int /*count*/, char** arguments) try {
  const auto job = relay::Job::join();
  relay::Updates updates{job};
  const auto shows =
      std::string_view{arguments[1]} == "pause" ? grows_in_a_pause : waits_for_a_bystander;
  if (shows(updates, job.rank())) std::puts("shows");
} catch (const std::exception& error) {
  std::puts(error.what());
  return 2;
}
