// What the end of an epoch costs a whole job, and who has voted by when.
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <span>

#include "endgame/endgame.hpp"

namespace relay {
namespace {

using Kind = WaveMessage::Kind;

class OneRowMemory final : public LedgerMemory {
 public:
  Header& header() override { return header_; }
  Row& row(ConveyorId /*conveyor*/) override { return row_; }

 private:
  std::span<Row> rows() override { return {&row_, 1}; }

  Header header_;
  Row row_;
};

struct Member {
  explicit Member(TreePosition position) : tree(std::move(position)) { endgame.begin(1, {}); }

  bool is_in_doubt() { return memory.read().possible == EpochByConveyor{epoch}; }

  TreePosition tree;
  OneRowMemory memory;
  Ledger ledger{memory};
  Endgame endgame{ledger, ledger.add_conveyor(), tree};
  Epoch epoch = 1;
  bool is_closed = true;
  Tally tally;
  /// On the longest chain of messages that has reached it.
  int crossings = 0;
  int steps = 0;
};

struct Cost {
  int crossings_in_a_row = 0;
  int steps_in_a_row = 0;
  int network_messages = 0;
  int messages = 0;

  bool operator==(const Cost&) const = default;
};

std::ostream& operator<<(std::ostream& out, const Cost& cost) {
  return out << cost.crossings_in_a_row << " crossings and " << cost.steps_in_a_row
             << " steps in a row, " << cost.network_messages << " of " << cost.messages
             << " messages on the network";
}

class WholeTree {
 public:
  WholeTree(int nodes, int width) : shape_(Shape::even(nodes * width, nodes)) {
    for (Rank rank = 0; rank < shape_.size(); ++rank) {
      members_.push_back(std::make_unique<Member>(tree_position(shape_, rank)));
    }
  }

  Member& operator[](Rank rank) { return *members_[rank]; }

  void deliver_an_item(Rank sender, Rank target) {
    members_[sender]->endgame.note_items();
    ++members_[sender]->tally.pushed;
    ++members_[target]->tally.delivered;
  }

  /// Ends the epoch, and begins the next after that time.
  void go_on(Duration time = {}) {
    run();
    ASSERT_EQ(count_done(), shape_.size());
    now_ += time;
    cost_ = {};
    for (const auto& member : members_) {
      member->endgame.begin(++member->epoch, {});
      member->crossings = member->steps = 0;
    }
  }

  /// Until no message is left.
  Cost run() {
    for (Rank rank = 0; rank < shape_.size(); ++rank) answer(rank);
    for (; !letters_.empty(); letters_.pop_front()) {
      const Letter& letter = letters_.front();
      Member& reader = *members_[letter.to];
      reader.crossings = std::max(reader.crossings, letter.crossings);
      reader.steps = std::max(reader.steps, letter.steps);
      if (letter.from == reader.tree.parent) {
        send(letter.to, reader.endgame.hear_parent(letter.message));
      } else {
        reader.endgame.hear_child(letter.message);
      }
      answer(letter.to);
    }
    return cost_;
  }

  int count_done() const {
    const auto is_done = [](const auto& member) { return member->endgame.is_done(); };
    return static_cast<int>(std::ranges::count_if(members_, is_done));
  }

 private:
  struct Letter {
    Rank from = 0;
    Rank to = 0;
    WaveMessage message;
    int crossings = 0;
    int steps = 0;
  };

  void answer(Rank rank) {
    Member& member = *members_[rank];
    while (member.is_closed && member.endgame.wants_tally(now_)) {
      send(rank, member.endgame.answer(member.tally, now_));
    }
  }

  void send(Rank rank, const Endgame::Output& output) {
    const TreePosition& tree = members_[rank]->tree;
    if (!tree.parent && output.to_children && output.to_children->kind == Kind::done) {
      EXPECT_TRUE(std::ranges::all_of(members_, &Member::is_in_doubt)) << "done before all voted";
    }
    if (output.to_parent) post(rank, tree.parent.value_or(rank), *output.to_parent);
    for (std::size_t child = 0; child < tree.children.size(); ++child) {
      if (output.to_children) post(rank, tree.children[child], *output.to_children);
      if (output.to_witnesses && child < tree.witness_children) {
        post(rank, tree.children[child], *output.to_witnesses);
      }
    }
  }

  void post(Rank from, Rank to, const WaveMessage& message) {
    const int crossings = shape_.share_node(from, to) ? 0 : 1;
    const Member& writer = *members_[from];
    letters_.push_back({from, to, message, writer.crossings + crossings, writer.steps + 1});
    cost_.crossings_in_a_row = std::max(cost_.crossings_in_a_row, letters_.back().crossings);
    cost_.steps_in_a_row = std::max(cost_.steps_in_a_row, letters_.back().steps);
    cost_.network_messages += crossings;
    ++cost_.messages;
  }

  Shape shape_;
  std::vector<std::unique_ptr<Member>> members_;
  std::deque<Letter> letters_;
  Cost cost_;
  Time now_{};
};

Cost cost_of(int nodes, int width, bool has_an_item) {
  WholeTree job{nodes, width};
  if (has_an_item) job.deliver_an_item(nodes * width - 1, 1);
  const Cost cost = job.run();
  EXPECT_EQ(job.count_done(), nodes * width);
  return cost;
}

TEST(WholeTree, AnEmptyEpochTakesOneWaveAndTheWitnessesVotes) {
  EXPECT_EQ(cost_of(1, 32, false), (Cost{0, 4, 0, 62}));
  EXPECT_EQ(cost_of(256, 16, false), (Cost{6, 8, 542, 8222}));
  EXPECT_EQ(cost_of(1000, 16, false), (Cost{8, 10, 2030, 32030}));
}

TEST(WholeTree, AnEpochWithAnItemTakesTwoWaves) {
  EXPECT_EQ(cost_of(1, 32, true), (Cost{0, 8, 0, 124}));
  EXPECT_EQ(cost_of(256, 16, true), (Cost{8, 12, 1020, 16380}));
  EXPECT_EQ(cost_of(1000, 16, true), (Cost{12, 16, 3996, 63996}));
}

TEST(WholeTree, NoWitnessVotesWhileAnyProcessHasYetToClose) {
  constexpr int nodes = 40;
  constexpr int size = nodes * 2;
  for (Rank late = 0; late < size; ++late) {
    WholeTree job{nodes, 2};
    job[late].is_closed = false;
    job.run();
    for (Rank rank = 0; rank < size; ++rank) {
      ASSERT_FALSE(job[rank].tree.is_witness && job[rank].is_in_doubt()) << rank;
    }
    job[late].is_closed = true;
    job.run();
    ASSERT_EQ(job.count_done(), size);
  }
}

TEST(WholeTree, AnEmptyEpochAfterAnotherGoesUpAndDownOnce) {
  for (const auto& [nodes, cost] :
       {std::pair{256, Cost{4, 6, 526, 8206}}, std::pair{1000, Cost{6, 8, 2014, 32014}}}) {
    WholeTree job{nodes, 16};
    for (int epoch = 0; epoch < 2; ++epoch) {
      job.go_on(60ms);
      EXPECT_EQ(job.run(), cost);
    }
  }
}

TEST(WholeTree, AnItemAfterAnEmptyEpochTakesTwoWavesWhoeverSendsIt) {
  for (Rank sender = 0; sender < 80; ++sender) {
    WholeTree job{40, 2};
    job.go_on();
    job.deliver_an_item(sender, 79 - sender);
    EXPECT_EQ(job.run().messages, 4 * 79 + 16);
    job.go_on();
    EXPECT_EQ(job.run().messages, 2 * 79 + 2 * 16);
    ASSERT_EQ(job.count_done(), 80);
  }
}

TEST(WholeTree, AfterAnEmptyEpochAnotherNodeStillVouchesForOneThatHasYetToClose) {
  for (Rank late = 0; late < 80; ++late) {
    WholeTree job{40, 2};
    job.go_on();
    job[late].is_closed = false;
    job.run();
    const Rank voucher = late < 2 ? job[0].tree.children.front() : 0;
    ASSERT_FALSE(job[voucher].is_in_doubt()) << late;
    ASSERT_EQ(job.count_done(), 0);
    job[late].is_closed = true;
    job.go_on();
  }
}

TEST(WholeTree, NoWitnessVotesEarlyInAShallowTreeOrOnAnInvitationThatMayBeOld) {
  for (const auto& [nodes, time] : {std::pair{17, 0ms}, std::pair{40, 100ms}}) {
    WholeTree job{nodes, 2};
    job.go_on(time);
    job[2 * nodes - 1].is_closed = false;
    job.run();
    for (Rank rank = 0; rank < 2 * nodes; ++rank) {
      ASSERT_FALSE(job[rank].tree.is_witness && job[rank].is_in_doubt()) << rank;
    }
    job[2 * nodes - 1].is_closed = true;
    job.go_on();
  }
}

TEST(WholeTree, AnItemOfTheLastToCloseWithdrawsTheEarlyVotes) {
  WholeTree job{40, 2};
  job[79].is_closed = false;
  job.run();
  ASSERT_TRUE(job[1].is_in_doubt());
  ASSERT_TRUE(job[1].endgame.may_be_done_elsewhere());

  job[79].endgame.note_items();
  job[79].tally.pushed = 1;
  job[79].is_closed = true;
  job[1].is_closed = false;
  job.run();
  EXPECT_EQ(job.count_done(), 0);
  EXPECT_FALSE(job[1].is_in_doubt());
  EXPECT_FALSE(job[1].endgame.may_be_done_elsewhere());
}

TEST(WholeTree, AnEarlyVoterThatPassesAnItemOnWatchesItsLinksAgain) {
  WholeTree job{1, 3};
  job[2].is_closed = false;
  job.run();
  ASSERT_TRUE(job[1].endgame.may_be_done_elsewhere());
  job[1].endgame.note_items();
  EXPECT_FALSE(job[1].endgame.may_be_done_elsewhere());
}

}  // namespace
}  // namespace relay
