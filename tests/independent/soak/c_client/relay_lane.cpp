// A conveyor of relay.h, held to that header and to docs/c-interface.md.
#include <algorithm>
#include <array>

#include "lane.hpp"

namespace audit::soak {
namespace {

class RelayLane : public Lane {
 public:
  RelayLane(relay_job* job, bool is_elastic, Word key, Diary& diary)
      : Lane(diary, is_elastic), job_(job) {
    relay_conveyor_options options{};
    options.hops = std::array{0, 2, 3}[key % 3];
    options.packing = one_in(4) ? RELAY_OFF : RELAY_ON;
    must(is_elastic ? relay_conveyor_new_elastic(job, max_elastic_bytes, &options, &conveyor_)
                    : relay_conveyor_new(job, max_fixed_bytes, &options, &conveyor_));
    expect(relay_advance(conveyor_, true) == RELAY_ERROR_MISUSE,
           "an unused conveyor can't advance");
  }
  ~RelayLane() override { relay_conveyor_free(conveyor_); }

  bool has_barriers() const override { return false; }
  bool reset() override { return true; }

  bool begin(std::size_t item_bytes, relay::Ending ending) override {
    item_bytes_ = item_bytes;
    before_ = statistics();
    const bool is_quiet = ending == relay::Ending::when_quiet;
    declared_bytes_ = item_bytes == any_size && one_in(2) ? 8 : item_bytes;
    must(relay_begin(conveyor_, declared_bytes_, is_quiet ? RELAY_WHEN_QUIET : RELAY_WHEN_CLOSED));
    return true;
  }

  std::size_t push(std::span<const int> targets, Bytes items) override {
    if (uses_sized_calls()) {
      const std::size_t bytes = items.size() / targets.size();
      return must(relay_push_sized(conveyor_, targets[0], items.data(), bytes));
    }
    if (one_in(4)) return must(relay_push(conveyor_, targets[0], items.data()));
    if (std::ranges::count(targets, targets[0]) == std::ssize(targets)) {
      return must(relay_push_many_to(conveyor_, targets[0], items.data(), targets.size()));
    }
    std::vector<int> aims{targets.begin(), targets.end()};
    const bool goes_astray = aims.size() > 1 && one_in(20);
    if (goes_astray) aims.back() = relay_job_size(job_);
    const auto count = must(relay_push_many(conveyor_, aims.data(), items.data(), aims.size()));
    expect(count + goes_astray <= aims.size(), "a target out of range ends a batch");
    return count;
  }

  std::vector<Arrival> pull(std::size_t most) override {
    if (declared_bytes_ != item_bytes_ && one_in(10)) return pull_of_declared_size();
    if (uses_sized_calls()) {
      relay_item item{};
      if (must(relay_pull_sized(conveyor_, &item)) == 0) return {};
      return {{{static_cast<const std::byte*>(item.data), item.bytes}, item.from}};
    }
    std::vector<int> senders(most, -1);
    std::vector<Arrival> arrivals(
        must(most == 1 ? relay_pull(conveyor_, scratch_.data(), senders.data())
                       : relay_pull_many(conveyor_, scratch_.data(), senders.data(), most)));
    for (std::size_t index = 0; index < arrivals.size(); ++index) {
      arrivals[index] = {Bytes{scratch_}.subspan(index * item_bytes_, item_bytes_), senders[index]};
    }
    return arrivals;
  }

  void unpull() override {
    must(relay_unpull(conveyor_));
    if (one_in(10)) expect(relay_unpull(conveyor_) == RELAY_ERROR_MISUSE, "unpull works once");
  }

  relay::Status advance(bool is_closed) override {
    const int result = relay_advance(conveyor_, is_closed);
    if (result == RELAY_FAILED) return relay::Status::failed;
    return must(result) == RELAY_DONE ? relay::Status::done : relay::Status::working;
  }

  void misuse(bool refuses_pushes) override {
    const void* item = scratch_.data();
    const std::size_t wrong_bytes = is_elastic_ ? max_elastic_bytes + 1 : 1;
    expect_misuse(push_one(-1), "a negative target");
    expect_misuse(push_one(relay_job_size(job_)), "a target beyond the job");
    expect_misuse(relay_push(conveyor_, 0, nullptr), "an item at NULL");
    expect_misuse(relay_push(nullptr, 0, item), "a conveyor at NULL");
    expect_misuse(relay_push_sized(conveyor_, 0, item, wrong_bytes), "a size that is not carried");
    expect_misuse(relay_begin(conveyor_, 8, RELAY_WHEN_CLOSED), "a begin within an epoch");
    if (refuses_pushes) expect_misuse(push_one(0), "a push after the close");
  }

  void check_ended(relay::Status outcome, Word accepted, Word delivered) override {
    const bool is_done = outcome == relay::Status::done;
    relay_failure failure{};
    if (!is_done) expect(relay_job_failure(job_, &failure) == 1, "a failure has a reason");
    expect(pull(1).empty(), "nothing arrives after the end");
    expect(advance(true) == outcome, "the outcome stays");
    expect(push_one(0) == (is_done ? RELAY_ERROR_MISUSE : 0), "no push is taken after the end");
    const relay_statistics after = statistics();
    expect(after.epochs_done - before_.epochs_done == is_done, "epochs are counted");
    expect(after.memory_bound_bytes == before_.memory_bound_bytes, "the memory bound is fixed");
    if (!is_done) return;
    expect(after.pushed - before_.pushed == accepted, "pushes are counted");
    expect(after.pulled - before_.pulled == delivered, "pulls are counted");
  }

 private:
  static std::size_t must(std::ptrdiff_t result) {
    if (result >= 0) return result;
    throw std::runtime_error("code " + std::to_string(result) + ": " + relay_error_message());
  }

  /// An elastic conveyor mixes both kinds of call.
  bool uses_sized_calls() { return item_bytes_ == any_size || (is_elastic_ && one_in(4)); }

  /// An item of another size must be reported, and kept.
  std::vector<Arrival> pull_of_declared_size() {
    int from = -1;
    const int result = relay_pull(conveyor_, scratch_.data(), &from);
    if (result == RELAY_ERROR_MISUSE) {
      relay_item item{};
      expect(relay_pull_sized(conveyor_, &item) == 1 && item.bytes != declared_bytes_,
             "an item of another size is kept");
      return {{{static_cast<const std::byte*>(item.data), item.bytes}, item.from}};
    }
    if (must(result) == 0) return {};
    return {{Bytes{scratch_}.first(declared_bytes_), from}};
  }

  int push_one(int target) {
    return item_bytes_ == any_size ? relay_push_sized(conveyor_, target, scratch_.data(), 1)
                                   : relay_push(conveyor_, target, scratch_.data());
  }

  void expect_misuse(int result, const std::string& what) {
    expect(result == RELAY_ERROR_MISUSE && *relay_error_message() != '\0', what + " is misuse");
  }

  relay_statistics statistics() const {
    relay_statistics counts{};
    must(relay_conveyor_statistics(conveyor_, &counts));
    return counts;
  }

  relay_job* job_;
  relay_conveyor* conveyor_ = nullptr;
  std::size_t declared_bytes_ = 0;  ///< With items of any size, this may differ between processes.
  relay_statistics before_{};
};

}  // namespace

std::unique_ptr<Lane> make_relay_lane(relay_job* job, bool is_elastic, Word key, Diary& diary) {
  return std::make_unique<RelayLane>(job, is_elastic, key, diary);
}

}  // namespace audit::soak
