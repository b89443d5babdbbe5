// A conveyor of convey.h, held to that header and to docs/convey.md.
#include "convey.h"
#include "lane.hpp"

namespace audit::soak {
namespace {

convey_t* construct(bool is_elastic, Word key, Word options) {
  constexpr std::size_t capacity = 10'000;
  if (is_elastic && key % 2 == 0) {
    return convey_new_elastic(max_elastic_bytes, SIZE_MAX, 0, nullptr, options);
  }
  if (is_elastic) return convey_new_etensor(capacity, max_elastic_bytes, 2, 1, 2, nullptr, options);
  if (key % 3 == 0) return convey_new_simple(capacity, nullptr, nullptr, options);
  if (key % 3 == 1) return convey_new_tensor(capacity, 3, 1, 2, nullptr, options);
  // Too little for a large job, so it must be doubled until that fits.
  return convey_new(1 << 20, 0, nullptr, options);
}

class ConveyLane : public Lane {
 public:
  ConveyLane(bool survives, bool is_elastic, Word key, Diary& diary)
      : Lane(diary, is_elastic),
        survives_(survives),
        conveyor_(construct(is_elastic, key, convey_opt_QUIET | convey_opt_SURVIVE * survives)) {
    if (conveyor_ == nullptr) throw std::runtime_error("a constructor of convey.h returned NULL");
    const Word features = convey_STEADY | convey_ELASTIC * is_elastic;
    expect(convey_features(conveyor_) == features, "a conveyor is steady, and elastic if made so");
  }
  ~ConveyLane() override { expect(convey_free(conveyor_) == convey_OK, "a conveyor can be freed"); }

  bool has_barriers() const override { return true; }

  bool begin(std::size_t item_bytes, relay::Ending) override {
    item_bytes_ = item_bytes;
    has_closed_ = false;
    forgets_close_ = one_in(4);
    expect(convey_item_size(conveyor_) == 0, "a dormant conveyor has no item size");
    expect_rejected(convey_advance(conveyor_, true), "an advance while dormant");
    return !has_failed(convey_begin(conveyor_, item_bytes == any_size ? 8 : item_bytes, 1));
  }

  bool reset() override { return !has_failed(convey_reset(conveyor_)); }

  std::size_t push(std::span<const int> targets, Bytes items) override {
    const std::size_t bytes = items.size() / targets.size();
    for (std::size_t index = 0; index < targets.size(); ++index) {
      const std::byte* item = items.data() + index * bytes;
      const int result = uses_sized_calls() ? convey_epush(conveyor_, bytes, item, targets[index])
                                            : convey_push(conveyor_, item, targets[index]);
      if (must(result) == convey_FAIL) return index;
    }
    return targets.size();
  }

  std::vector<Arrival> pull(std::size_t) override {
    convey_item_t item{item_bytes_, scratch_.data(), -1};
    if (item_bytes_ == any_size && one_in(10)) leave_item_of_another_size();
    if (uses_sized_calls()) {
      if (must(convey_epull(conveyor_, &item)) == convey_FAIL) return {};
    } else if (one_in(2)) {
      item.data = convey_apull(conveyor_, &item.from);
      if (item.data == nullptr) return {};
    } else if (must(convey_pull(conveyor_, item.data, &item.from)) == convey_FAIL) {
      return {};
    }
    const bool is_aligned = reinterpret_cast<std::uintptr_t>(item.data) % CONVEY_MAX_ALIGN == 0;
    expect(is_aligned || item.data == scratch_.data(), "items are aligned");
    return {{{static_cast<const std::byte*>(item.data), item.bytes}, static_cast<int>(item.from)}};
  }

  void unpull() override {
    expect(convey_unpull(conveyor_) == convey_OK, "an item can be put back");
    if (one_in(10)) expect(convey_unpull(conveyor_) == convey_FAIL, "unpull works once");
  }

  relay::Status advance(bool is_closed) override {
    // A close "can't be taken back", so it must hold even if it is never repeated.
    const int result = convey_advance(conveyor_, is_closed && !(has_closed_ && forgets_close_));
    has_closed_ = is_closed;
    if (has_failed(result)) return relay::Status::failed;
    expect(result != convey_NEAR, "convey_NEAR is never returned");
    return result == convey_DONE ? relay::Status::done : relay::Status::working;
  }

  void misuse(bool refuses_pushes) override {
    const void* item = scratch_.data();
    const std::size_t wrong_bytes = is_elastic_ ? max_elastic_bytes + 1 : 1;
    expect_rejected(convey_push(conveyor_, item, -1), "a negative target");
    expect_rejected(convey_push(conveyor_, item, INT64_C(1) << 32), "a target beyond the job");
    expect_rejected(convey_epush(conveyor_, wrong_bytes, item, 0), "a size that is not carried");
    expect_rejected(convey_begin(conveyor_, 8, 1), "a begin within an epoch");
    expect_rejected(convey_reset(conveyor_), "a reset within an epoch");
    if (refuses_pushes) expect_rejected(convey_push(conveyor_, item, 0), "a push after the close");
  }

  void check_ended(relay::Status outcome, Word accepted, Word delivered) override {
    if (outcome != relay::Status::done) return;
    const auto count = [&](int which) { return Word(convey_statistic(conveyor_, which)); };
    expect(count(convey_PUSHES) == accepted, "pushes are counted");
    expect(count(convey_PULLS) - count(convey_UNPULLS) == delivered, "pulls are counted");
    expect(convey_apull(conveyor_, nullptr) == nullptr, "nothing arrives after the end");
    expect(advance(true) == outcome, "the outcome stays");
    expect_rejected(convey_push(conveyor_, scratch_.data(), 0), "a push after the end");
  }

 private:
  int must(int result) const {
    if (result >= 0) return result;
    throw std::runtime_error(convey_error_string(conveyor_, result));
  }

  bool has_failed(int result) const {
    if (survives_ && result == convey_error_FAILED) return true;
    must(result);
    return false;
  }

  bool uses_sized_calls() { return item_bytes_ == any_size || (is_elastic_ && one_in(4)); }

  /// Whatever its size, the next item must still be there afterwards.
  void leave_item_of_another_size() {
    if (convey_pull(conveyor_, scratch_.data(), nullptr) == convey_OK) unpull();
  }

  void expect_rejected(int result, const std::string& what) {
    expect(result < 0 && result != convey_error_FAILED, what + " is rejected");
  }

  bool survives_;
  convey_t* conveyor_;
  bool has_closed_ = false;
  bool forgets_close_ = false;
};

}  // namespace

std::unique_ptr<Lane> make_convey_lane(bool survives, bool is_elastic, Word key, Diary& diary) {
  return std::make_unique<ConveyLane>(survives, is_elastic, key, diary);
}

}  // namespace audit::soak
