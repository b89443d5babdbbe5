// Boils ledgers down to lines whose length does not grow with the job.
#include "diary.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>
#include <utility>

namespace audit::soak {
namespace {

/// As in ../delivery.py, which says how balances are used.
constexpr Word prime = 16'777'213;
constexpr std::size_t balance_count = 3;

/// As ../clock.py has measured it for the whole soak, unless this client runs without one.
Word unix_minus_steady_ns() {
  if (const char* offset = std::getenv("SOAK_CLOCK_OFFSET_NS")) return std::stoull(offset);
  const std::chrono::nanoseconds since_1970 = std::chrono::system_clock::now().time_since_epoch();
  return since_1970.count() - now_ns();
}

/// Such as "0-5,7", or "-" for none.
std::string as_ranges(const std::vector<int>& numbers) {
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < numbers.size(); first = ++last) {
    while (last + 1 < numbers.size() && numbers[last + 1] == numbers[last] + 1) ++last;
    ranges.push_back(std::to_string(numbers[first]));
    if (last > first) ranges.back() += fmt::format("-{}", numbers[last]);
  }
  return ranges.empty() ? "-" : fmt::format("{}", fmt::join(ranges, ","));
}

Word sum_of(const std::vector<Word>& counts) {
  return std::reduce(counts.begin(), counts.end());
}

}  // namespace

Roster::Roster(const relay::Job& job) : generation(job.generation()), rank(job.rank()) {
  for (relay::Rank member = 0; member < job.size(); ++member) {
    launch_ranks.push_back(job.launch_rank(member));
    previous_ranks.push_back(job.previous_rank(member));
  }
}

Diary::Diary(const std::string& path, int processes_per_host)
    : file_(std::fopen(path.c_str(), "ae"), std::fclose),
      processes_per_host_(processes_per_host),
      unix_minus_steady_ns_(unix_minus_steady_ns()) {
  if (!file_) throw std::system_error(errno, std::generic_category(), path);
}

double Diary::unix_time(Word steady_ns) const {
  return static_cast<double>(steady_ns + unix_minus_steady_ns_) / 1e9;
}

void Diary::note(const std::string& words, Word steady_ns) {
  std::string line = fmt::format("{:.4f} {} {}", unix_time(steady_ns), getpid(), words);
  std::ranges::replace(line, '\n', ' ');
  line += '\n';
  last_noted_ns_ = steady_ns;
  if (write(fileno(file_.get()), line.data(), line.size()) != std::ssize(line)) {
    throw std::system_error(errno, std::generic_category(), "writing the record");
  }
}

void Diary::note_membership(const Roster& job) {
  std::vector<int> kept;
  std::vector<int> newcomers;
  for (relay::Rank rank = 0; rank < job.size(); ++rank) {
    if (const auto previous = job.previous_ranks[rank]) {
      kept.push_back(*previous);
    } else {
      newcomers.push_back(rank);
    }
  }
  note(fmt::format("member {} {} {} {} {}", job.generation, job.rank, as_ranges(job.launch_ranks),
                   as_ranges(kept), as_ranges(newcomers)));
}

void Diary::note_failure(const relay::Failure& failure) {
  constexpr std::size_t max_message_bytes = 200;
  note(fmt::format("failed {} {} {}", relay::to_string(failure.reason), as_ranges(failure.lost),
                   failure.message.substr(0, max_message_bytes)));
}

void Diary::complain(const std::string& promise, const std::string& text) {
  if (!std::exchange(has_complained_, true)) note(fmt::format("complaint {} {}", promise, text));
}

Ledger Diary::open_ledger(const LedgerHead& head) {
  const std::vector<Word> zeros(head.job_size);
  accounts_.push_back({head, zeros, zeros});
  Account& account = accounts_.back();
  return {&account.head, account.accepted, account.delivered};
}

void Diary::note_progress() {
  constexpr Word interval_ns = 5'000'000'000;
  if (now_ns() > last_noted_ns_ + interval_ns) note("progress");
}

bool Diary::close_ledgers(const Roster& job) {
  bool all_done = true;
  for (const Account& account : std::exchange(accounts_, {})) {
    const LedgerHead& head = account.head;
    const bool done = head.status == static_cast<Word>(relay::Status::done);
    const Word idle_ns = head.ended_ns - head.last_delivery_ns;
    const std::string idle_s = head.last_delivery_ns == 0
                                   ? "-"
                                   : fmt::format("{:.4f}", static_cast<double>(idle_ns) / 1e9);
    note(fmt::format("epoch {} {} {} {} {} {} {}", head.round, head.conveyor,
                     done ? "done" : "failed", sum_of(account.accepted), sum_of(account.delivered),
                     idle_s, fmt::join(balances(account, job), " ")),
         head.ended_ns);
    all_done = all_done && done;
  }
  has_complained_ = false;
  return all_done;
}

std::vector<Word> Diary::balances(const Account& account, const Roster& job) const {
  const auto weigh = [&](Word count, Word sender, Word target) {
    return count % prime * (1 + sender * job.size() + target) % prime;
  };
  std::vector<Word> sums(balance_count);
  for (relay::Rank peer = 0; peer < job.size(); ++peer) {
    Word term = weigh(account.accepted[peer], job.rank, peer) + prime -
                weigh(account.delivered[peer], peer, job.rank);
    for (Word& sum : sums) {
      sum = (sum + term) % prime;
      term = term * (job.launch_ranks[peer] / processes_per_host_) % prime;
    }
  }
  return sums;
}

}  // namespace audit::soak
