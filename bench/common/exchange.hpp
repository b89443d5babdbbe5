// Messages between any two processes around the timed epochs, on a conveyor of their own.
// Every process makes the same calls in the same order. All throw JobFailed.
#pragma once

#include <cstddef>
#include <cstring>
#include <span>
#include <vector>

#include "common/job_failed.hpp"
#include "relay/byte_conveyor.hpp"

namespace bench {

class Exchange {
 public:
  Exchange(const relay::Job& job, const relay::ConveyorOptions& options)
      : conveyor_(job, options, max_message_bytes) {}

  const relay::Job& job() const { return conveyor_.job(); }

  /// Sends by_target[r] to rank r wherever is_wanted() says so, and returns the sum of what came.
  template <typename Message>
  Message scatter_and_add(const std::vector<Message>& by_target, auto is_wanted) {
    Message sum{};
    const auto send = [&](std::size_t step) {
      // Each starts from its own rank, so that not all crowd the same target at once.
      const auto target = static_cast<relay::Rank>((job().rank() + step) % by_target.size());
      return !is_wanted(by_target[target]) || push(target, by_target[target]);
    };
    run<Message>(by_target.size(), send, [&](const Message& message) { sum += message; });
    return sum;
  }

  /// Sends each message to the rank in its member `target`, and returns those that came here.
  template <typename Message>
  std::vector<Message> deliver(const std::vector<Message>& messages) {
    std::vector<Message> arrived;
    run<Message>(
        messages.size(),
        [&](std::size_t step) { return push(messages[step].target, messages[step]); },
        [&](const Message& message) { arrived.push_back(message); });
    return arrived;
  }

 private:
  static constexpr std::size_t max_message_bytes = 64;

  template <typename Message>
  bool push(relay::Rank target, const Message& message) {
    return conveyor_.push(target, std::as_bytes(std::span(&message, 1)));
  }

  /// Calls send(0), send(1) and so on, each until it returns true.
  template <relay::Item Message>
  void run(std::size_t steps, auto send, auto receive) {
    static_assert(sizeof(Message) <= max_message_bytes);
    std::size_t step = 0;
    conveyor_.begin(sizeof(Message));
    while (still_working(conveyor_, step == steps)) {
      while (step < steps && send(step)) ++step;
      while (auto arrival = conveyor_.pull()) {
        Message message;
        std::memcpy(&message, arrival->item.data(), sizeof message);
        receive(message);
      }
    }
  }

  relay::ByteConveyor conveyor_;
};

}  // namespace bench
