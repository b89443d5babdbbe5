// Strings, and structs that hold them, travel in mailboxes and in the updates of hash maps.
#include <gmock/gmock.h>

#include <csignal>
#include <cstdint>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "../../support/call_closure.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using testing::HasSubstr;
using testing::Pointee;
using testing::ThrowsMessage;
using Word = std::uint64_t;

struct Read {
  bool operator==(const Read&) const = default;

  Word number = 0;
  std::string bases;
  std::vector<std::tuple<int, std::string>> tags;
  bool is_reply = false;
  RELAY_FIELDS(bases, number, tags, is_reply)
};

static_assert(relay::Message<Read>);
static_assert(!relay::ItemOrMessage<std::pair<std::string, std::string_view>>);
static_assert(!relay::ItemOrMessage<std::vector<const char*>>);

/// Most are short, some are empty, and a few are larger than any buffer.
std::string text_of(Word number) {
  std::string text(number % 97 == 1 ? 300'000 : number * 37 % 200, ' ');
  for (std::size_t place = 0; place < text.size(); ++place) {
    text[place] = static_cast<char>((number + place) * 0x9e3779b1 >> 13);
  }
  return text;
}

Read read_of(Word number, bool is_reply) {
  return {number, text_of(number), {number % 3, {7, text_of(number % 50 * 2)}}, is_reply};
}

class Messages : public UpdatesScenario {};

TEST_F(Messages, ArriveWholeAndInOrderWhileHandlersSendMore) {
  constexpr Word count = 300;
  std::vector<Word> asked(ranks);
  std::vector<Word> answered(ranks);
  relay::Mailbox<Read> reads{updates,
                             [&](const Read& read, relay::Rank from) {
                               Word& next = (read.is_reply ? answered : asked)[from];
                               EXPECT_TRUE(read == read_of(next++, read.is_reply));
                               if (!read.is_reply) reads.send(from, read_of(read.number, true));
                             },
                             tight};
  for (Word number = 0; number < count; ++number) {
    for (relay::Rank rank = 0; rank < job.size(); ++rank) reads.send(rank, read_of(number, false));
  }
  finish();
  EXPECT_THAT(asked, testing::Each(count));
  EXPECT_THAT(answered, testing::Each(count));
}

TEST_F(Messages, OneThatIsTooLargeIsRejectedAndThePhaseGoesOn) {
  std::size_t arrived = 0;
  relay::Mailbox<std::string> texts{
      updates, [&](const std::string& text, relay::Rank /*from*/) { arrived += text.size(); }};
  EXPECT_THAT([&] { texts.send(next_rank(), std::string(2 << 20, 'a')); },
              ThrowsMessage<relay::MisuseError>(HasSubstr("assembly_bytes")));
  texts.send(next_rank(), std::string(2'000'000, 'a'));
  finish();
  EXPECT_EQ(arrived, 2'000'000);
}

TEST_F(Messages, UpdatesOfAMapKeepTheirOrderThroughAWalk) {
  relay::HashMap<Word, std::string> joined{updates};
  relay::HashMap<Word, std::vector<char>, relay::Assign> last{updates};
  relay::Gather gather{updates, last};
  for (Word key = self; key < 40 * ranks; key += ranks) joined.update(key, "a");
  finish();
  joined.local().for_each([&](Word key, const std::string& /*text*/) {
    for (const char* const piece : {"b", "", "cd"}) joined.update(key ^ 1, piece);
    last.update(key, {'x'});
    last.update(key, {'y', static_cast<char>(key)});
    updates.serve();
  });
  finish();
  EXPECT_EQ(joined.local().size(), count_own(joined, 40 * ranks));
  for (const auto& [key, text] : joined.local()) EXPECT_EQ(text, "abcd");
  gather.ask(9);
  finish();
  EXPECT_THAT(gather.take_answers(), testing::ElementsAre(std::vector<char>{'y', 9}));
}

TEST_F(Messages, AMapOfStringsIsExactThroughALoss) {
  constexpr Word keys = 400;
  relay::Checkpoints checkpoints;
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    relay::Updates phases{now};
    relay::HashMap<Word, std::string> texts{phases};
    relay::State state{checkpoints, phases};
    const relay::Status status =
        state.run_resumable(relay::Until{2}, keys, call_closure, [&](Word phase, Word key) {
          if (phase == 1 && now.generation() == 0 && now.rank() == 1)
            std::ignore = std::raise(SIGKILL);
          texts.update(key, text_of(key + phase));
        });
    if (status == relay::Status::failed) return status;
    for (Word key = 0; key < keys; ++key) {
      if (texts.owner(key) != now.rank()) continue;
      EXPECT_THAT(texts.local().find(key), Pointee(text_of(key) + text_of(key + 1)));
    }
    return phases.finish();
  });
  EXPECT_FALSE(failure);
}

}  // namespace
}  // namespace cluster
