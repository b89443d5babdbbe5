// Items arrive once, in order and before `done` (P1 to P3), whatever their size and pace.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstddef>
#include <deque>
#include <optional>
#include <thread>
#include <vector>

#include "audited_conveyor.hpp"
#include "relay/relay.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;

/// The bytes of one item of one pair.
std::vector<std::byte> make_item(std::size_t bytes, relay::Rank sender, relay::Rank target,
                                 std::size_t number) {
  std::minstd_rand random((sender * 1000 + target) * 1000 + number + 1);
  std::vector<std::byte> item(bytes);
  for (std::byte& byte : item) byte = static_cast<std::byte>(random() >> 8);
  return item;
}

void exchange_items_of_size(relay::ByteConveyor& conveyor, std::size_t bytes) {
  const relay::Job& job = conveyor.job();
  const std::size_t items_a_pair = std::min<std::size_t>(100'000 / bytes, 500);
  const std::size_t items = items_a_pair * job.size();
  std::vector<std::size_t> pulled(job.size());
  std::size_t next = 0;
  conveyor.begin(bytes);
  while (still_working(conveyor, next == items)) {
    for (; next < items; ++next) {
      const auto target = static_cast<relay::Rank>(next % job.size());
      if (!conveyor.push(target, make_item(bytes, job.rank(), target, next / job.size()))) break;
    }
    while (const auto arrival = conveyor.pull()) {
      const auto due = make_item(bytes, arrival->from, job.rank(), pulled.at(arrival->from)++);
      ASSERT_TRUE(std::ranges::equal(arrival->item, due)) << "from rank " << arrival->from;
    }
  }
  EXPECT_EQ(pulled, std::vector(job.size(), items_a_pair));
}

TEST(Delivery, ItemSizeChangesBetweenEpochs) {
  relay::ByteConveyor conveyor{relay::Job::join()};
  for (const std::size_t bytes : {1, 8192, 2, 3, 4097, 7, 16, 17, 8191, 255, 1000, 1}) {
    ASSERT_NO_FATAL_FAILURE(exchange_items_of_size(conveyor, bytes)) << bytes << " bytes";
  }
}

TEST(Delivery, UnpulledItemComesAgain) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor conveyor{job, tiny_buffers};
  Targets targets{job};
  std::minstd_rand random(job.rank() + 1);
  std::uint64_t left = 5000;
  std::uint64_t kept = 0;
  conveyor.begin();
  while (conveyor.working(left == 0)) {
    left -= conveyor.push_some(targets, left);
    while (const auto note = conveyor.pull()) {
      if (random() % 4 != 0) {
        ++kept;
        continue;
      }
      conveyor.unpull(*note);
      if (random() % 4 == 0) break;  // So that an advance comes between.
      ASSERT_EQ(conveyor.pull().value().sender, note->sender);
      ++kept;
    }
  }
  EXPECT_EQ(conveyor.statistics().pulled, kept);
}

TEST(Delivery, UnpulledItemHoldsBackDone) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor conveyor{job};
  conveyor.begin();
  if (job.rank() == 0) {
    while (!conveyor.push(job.size() - 1)) ASSERT_TRUE(conveyor.working(false));
  }
  const Timer reluctance{500ms};
  while (conveyor.working(true)) {
    const auto note = conveyor.pull();
    if (note && !reluctance.has_run_out()) conveyor.unpull(*note);
  }
}

TEST(Delivery, SelfSendsArriveInOrder) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor conveyor{job, tiny_buffers};
  constexpr std::uint64_t items = 10'000;
  std::uint64_t left = items;
  conveyor.begin();
  while (conveyor.working(left == 0)) {
    while (left > 0 && conveyor.push(job.rank())) --left;
    conveyor.pull_some();
  }
  EXPECT_EQ(conveyor.statistics().pushed, items);
  EXPECT_EQ(conveyor.statistics().pulled, items);
}

TEST(Delivery, EpochsStayApartWithFastAndSlowProcesses) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor conveyor{job};
  Targets targets{job};
  std::minstd_rand random(job.rank() + 1);
  const auto dawdle = [&] {
    if (random() % (2 * job.size()) == 0) std::this_thread::sleep_for(random() % 3000 * 1us);
  };
  constexpr std::uint64_t epochs = 300;
  for (std::uint64_t epoch = 0; epoch < epochs; ++epoch) {
    std::uint64_t left = epoch % 5 == 4 ? 0 : random() % 500;
    dawdle();
    conveyor.begin();
    while (conveyor.working(left == 0)) {
      left -= conveyor.push_some(targets, left);
      conveyor.pull_some();
      if (random() % 4 == 0) dawdle();
    }
  }
  EXPECT_EQ(conveyor.statistics().epochs_done, epochs);
}

/// Each note's payload is how many generations of notes are to descend from it.
void run_cascades(AuditedConveyor& conveyor, Targets& targets, std::uint32_t depth,
                  std::size_t children) {
  std::deque<std::uint32_t> owed{depth};
  conveyor.begin(relay::Ending::when_quiet);
  while (conveyor.working(owed.empty())) {
    while (const auto note = conveyor.pull()) {
      if (note->payload > 0) owed.insert(owed.end(), children, note->payload - 1);
    }
    for (; !owed.empty() && conveyor.push(targets.front(), owed.front()); targets.pop()) {
      owed.pop_front();
    }
  }
}

TEST(Delivery, QuietEndingWaitsForWhatDeliveriesPush) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor conveyor{job, tiny_buffers};
  Targets targets{job};
  for (std::uint32_t depth = 0; depth <= 12; ++depth) {
    run_cascades(conveyor, targets, depth, /*children=*/2);
    ASSERT_EQ(conveyor.pulled_by_all(), job.size() * ((std::uint64_t{2} << depth) - 1));

    // Thin chains leave the job all but quiet again and again.
    run_cascades(conveyor, targets, 10 * depth, /*children=*/1);
    ASSERT_EQ(conveyor.pulled_by_all(), job.size() * (10 * depth + 1));
  }
}

TEST(Delivery, UnpulledItemReopensAQuietEpoch) {
  const relay::Job job = relay::Job::join();
  AuditedConveyor conveyor{job};
  conveyor.begin(relay::Ending::when_quiet);
  ASSERT_TRUE(conveyor.push(job.rank()));
  const auto close_and_look_at_an_item = [&] {
    std::optional<Note> note;
    while (!note && conveyor.working(true)) note = conveyor.pull();
    conveyor.unpull(note.value());
  };

  close_and_look_at_an_item();
  ASSERT_TRUE(conveyor.working(false));
  close_and_look_at_an_item();
  ASSERT_TRUE(conveyor.push((job.rank() + 1) % job.size()));
  while (conveyor.working(true)) conveyor.pull_some();
  EXPECT_EQ(conveyor.statistics().pulled, 2);
}

}  // namespace
}  // namespace cluster
