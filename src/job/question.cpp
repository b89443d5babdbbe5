#include "job/question.hpp"

#include <utility>

namespace relay {
namespace {

Dialer::Request request_with(const Generation& generation, Rank rank, Message message) {
  Dialer::Request request = request_to(generation, rank);
  request.message = [message = std::move(message)](const Attempt&) { return message; };
  return request;
}

}  // namespace

Question::Question(Switchboard& switchboard, const Generation& generation, Rank rank,
                   Message message, Time now)
    : dialer_(switchboard, request_with(generation, rank, std::move(message)), now) {}

std::optional<Message> Question::step(Time now) {
  std::optional<Dialer::Answer> answer = dialer_.step(now);
  is_over_ = answer || dialer_.take_ending() || dialer_.is_refused_everywhere(now) ||
             dialer_.was_queue_full();
  return answer ? std::optional{std::move(answer->message)} : std::nullopt;
}

}  // namespace relay
