// The sum of the processes' accounts counts each once, and stays small.
#include "insight/summary.hpp"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "insight/account_store.hpp"
#include "insight/stats_file.hpp"
#include "os/mapping.hpp"
#include "os/text.hpp"

namespace relay::insight {
namespace {

using testing::HasSubstr;

Roster roster_of(int size, int node_width) {
  std::vector<Member> members;
  for (Rank rank = 0; rank < size; ++rank) {
    const auto number = static_cast<std::uint64_t>(rank);
    members.push_back({number + 1, rank, number / node_width, "host"});
  }
  return Roster::first(1, std::move(members));
}

TEST(Summary, AnAccountCountsOnceAndAStrangersNotAtAll) {
  Summary summary{roster_of(4, 2)};
  for (const std::uint64_t incarnation : {1, 1, 99}) {
    summary.add({.incarnation = incarnation, .flows = {{.launch_rank = 3, .bytes = 10}}});
  }
  EXPECT_EQ(summary.reported(), 1U);
  EXPECT_EQ(summary.bytes_between(0, 1), 10U);
}

TEST(Summary, AVerdictReplacesAnEarlierGuess) {
  const Incident verdict{0, 20, "lost ranks 1-2: did not answer", {1, 2}};
  for (const Incident& guess : {Incident{0, 10, unknown_failure}, Incident{0, 10, unnamed_crash},
                                Incident{0, 10, concat("lost rank 1: ", late_crash), {1}}}) {
    Summary summary{roster_of(4, 2)};
    for (const Incident& incident : {guess, verdict, guess}) summary.add_incident(incident);
    EXPECT_EQ(summary.incidents().at(0).lost, verdict.lost);
    EXPECT_EQ(summary.incidents().at(0).noticed, guess.noticed);
  }
}

TEST(Summary, TheWritersVerdictReplacesThatOfTheOtherSide) {
  const Incident own{0, 20, "lost ranks 2-3: did not answer", {2, 3}};
  Summary summary{roster_of(4, 2)};
  summary.add_incident({0, 10, "lost ranks 0-1: did not answer", {0, 1}});
  summary.add_incident(own);
  summary.insist_on(own);
  summary.insist_on({0, 5, unknown_failure});
  EXPECT_EQ(summary.incidents().at(0).lost, own.lost);
}

/// Generation 2 of roster_of(4, 2). Its first node is lost, and rank 2 has been replaced.
Roster after_two_regroups() {
  Roster roster = roster_of(4, 2);
  roster.generation = 2;
  roster.members = {{9, 2, 1, "host"}, roster.members[3]};
  return roster;
}

std::string text_of(const Summary& summary) {
  std::ostringstream file;
  write_stats(file, {}, summary);
  return file.str();
}

TEST(Summary, ANewcomersIsThatOfAFirstMemberOnceAnyAccountTellsOfEarlierMembers) {
  Summary whole{roster_of(4, 2)};
  whole.admit(after_two_regroups());
  const Account own{.incarnation = 9, .flows = {{0, 10, 5}}, .incidents = {{2, 0, "lost"}}};
  const Account told{.incarnation = 4, .flows = {{1, 20, 5}}, .past = whole.past_members()};
  Summary late{after_two_regroups()};
  for (const Account& account : {own, told, own, told}) {
    whole.add(account);
    late.add(account);
  }
  EXPECT_EQ(late.bytes_between(1, 0), 30U);
  EXPECT_EQ(text_of(late), text_of(whole));
}

TEST(Summary, AMalformedListOfMembersIsIgnored) {
  Summary late{after_two_regroups()};
  for (const auto& [since, first_size] : {std::pair{0, 0}, {0, -1}, {0, 5}, {-1, 4}})
    late.reach_back({since, first_size, roster_of(4, 2).members});
  EXPECT_EQ(late.rows().size(), 2U);
}

TEST(AccountStore, AnAccountCountsEvenIfItCameBeforeItsRow) {
  const AccountStore store = AccountStore::create();
  store.keep({.incarnation = 8});
  store.keep_members({0, 4, roster_of(4, 2).members});
  store.keep_members({0, 4, {{8, 2, 1, "host"}}});
  Summary late{after_two_regroups()};
  store.add_to(late);
  ASSERT_EQ(late.rows().size(), 6U);
  EXPECT_TRUE(late.rows()[4].has_reported);
}

TEST(AccountStore, AnEarlyLeaversListHidesNoLaterOne) {
  const PastMembers early{0, 4, roster_of(4, 2).members};
  PastMembers whole = early;
  whole.members.push_back({8, 2, 1, "host"});
  for (const bool is_the_agents : {true, false}) {
    const AccountStore store = AccountStore::create();
    store.keep({.incarnation = 1, .past = early});
    is_the_agents ? store.keep_members(whole) : store.keep({.incarnation = 2, .past = whole});
    Summary late{after_two_regroups()};
    store.add_to(late);
    EXPECT_EQ(late.rows().size(), 6U);
  }
}

TEST(AccountStore, PassesOnTheFailuresThatAWriterKeptLater) {
  const AccountStore store = AccountStore::create();
  store.keep({.incarnation = 1});
  store.keep({.incarnation = 1, .incidents = {{0, 10, "lost rank 1", {1}}}});
  ASSERT_EQ(store.accounts().size(), 1U);
  EXPECT_EQ(store.accounts()[0].incidents.size(), 1U);
}

TEST(AccountStore, AnAccountThatACrashCutShortCostsNoOtherAndNoneCountsTwice) {
  const auto account_of = [](std::uint64_t incarnation) {
    return Account{.incarnation = incarnation, .flows = {{.launch_rank = 3, .bytes = 10}}};
  };
  for (std::size_t cut = 1;; ++cut) {
    const AccountStore store = AccountStore::create();
    store.keep(account_of(4));
    if (cut >= os::size_of_shared_memory(store.memory())) break;
    ASSERT_EQ(::ftruncate(store.memory().number(), static_cast<off_t>(cut)), 0);
    for (const std::uint64_t incarnation : {1, 2, 2}) store.keep(account_of(incarnation));
    Summary summary{roster_of(4, 2)};
    summary.add(account_of(1));
    store.add_to(summary);
    EXPECT_EQ(summary.reported(), 2U) << cut;
    EXPECT_EQ(summary.bytes_between(0, 1), 20U) << cut;
  }
}

TEST(AccountStore, ALimitOnFileSizesDoesNotEndTheProcess) {
  const AccountStore store = AccountStore::create();
  rlimit before{};
  ::getrlimit(RLIMIT_FSIZE, &before);
  const rlimit none{0, before.rlim_max};
  ::setrlimit(RLIMIT_FSIZE, &none);
  store.keep({.incarnation = 1});
  ::setrlimit(RLIMIT_FSIZE, &before);
  Summary summary{roster_of(4, 2)};
  store.add_to(summary);
  EXPECT_EQ(summary.reported(), 0U);
}

TEST(Summary, TheFileOfThousandsOfNodesStaysSmall) {
  constexpr int size = 4096;
  Summary summary{roster_of(size, 1)};
  for (std::uint64_t incarnation = 1; incarnation <= size; ++incarnation) {
    Account account{.incarnation = incarnation};
    for (Rank peer = 0; peer < size; peer += 16) account.flows.push_back({peer, 1'000'000'000});
    summary.add(account);
  }
  EXPECT_EQ(summary.place_width(), 16);
  std::ostringstream file;
  write_stats(file, {}, summary);
  EXPECT_LT(file.str().size(), 2U << 20);
}

TEST(Summary, EachLauncherAddsTheCrashesThatTheOthersDidNotKnowOf) {
  const std::string path = concat(testing::TempDir(), "relay-shared-stats-", ::getpid());
  save_stats(path, {"job", "program", 0}, Summary{roster_of(4, 2)});
  for (const Rank rank : {1, 2, 1}) add_crash_to_stats(path, "job", {0, 0, late_crash, {rank}});
  const std::string text = concat(std::ifstream{path}.rdbuf());
  std::filesystem::remove(path);
  EXPECT_THAT(text, HasSubstr(R"("lost": [1]},)"));
  EXPECT_THAT(text, HasSubstr(R"("lost": [2]}])"));
}

TEST(Summary, AStaleEditionDoesNotReplaceALaterOneThroughALink) {
  const std::string path = concat(testing::TempDir(), "relay-linked-stats-", ::getpid());
  const std::string link = path + ".link";
  std::filesystem::create_symlink(path, link);
  const auto after = [&](const Edition& edition) {
    save_stats(link, edition, Summary{roster_of(4, 2)});
    return concat(std::ifstream{path}.rdbuf());
  };
  EXPECT_THAT(after({"job", "first", 0}), HasSubstr("first"));
  EXPECT_THAT(after({"job", "final", 1, true}), HasSubstr("final"));
  EXPECT_THAT(after({"job", "stale", 0}), HasSubstr("final"));
  EXPECT_THAT(after({"next job", "another", 0}), HasSubstr("another"));
  std::filesystem::remove(link);
  std::filesystem::remove(path);
}

TEST(Summary, ALauncherNamesTheCrashedUnlessTheJobHasGoneOnWithoutIt) {
  const std::string path = concat(testing::TempDir(), "relay-stats-", ::getpid());
  const auto amended = [&](const Edition& edition, const Summary& summary) {
    std::filesystem::remove(path);
    save_stats(path, edition, summary);
    add_crash_to_stats(path, edition.job, {0, 0, "crashed", {2, 3}});
    const std::string text = concat(std::ifstream{path}.rdbuf());
    std::filesystem::remove(path);
    return text;
  };
  Summary summary{roster_of(4, 2)};
  EXPECT_THAT(amended({"job", "program", 0}, summary), HasSubstr(R"("outcome": "failed")"));
  EXPECT_THAT(amended({"job", "program", 1}, summary), HasSubstr(R"("outcome": "done")"));
  summary.add({.incarnation = 1, .incidents = {{0, 0, unnamed_crash}}});
  EXPECT_THAT(amended({"job", "program", 0, true}, summary),
              HasSubstr(R"("message": "crashed", "lost": [2,3]}])"));
}

}  // namespace
}  // namespace relay::insight
