#include "membership/survey.hpp"

#include "membership/detector/own_message.hpp"

namespace relay {

using detector::own_message;

bool Survey::hear(AgentId from, const PeerMessage::Body& message, Time now) {
  if (std::holds_alternative<SurveyRequest>(message)) {
    watch_everyone(now);
    mesh_.send(from, own_message(Surveying{}), now);
    return true;
  }
  if (!std::holds_alternative<Surveying>(message)) return false;
  if (asked_.erase(from) > 0) answer_due_ = never;
  return true;
}

void Survey::repeat_to(AgentId peer, Time now) {
  if (asked_.contains(peer)) mesh_.send(peer, own_message(SurveyRequest{}), now);
  if (now < next_survey_) mesh_.send(peer, own_message(Surveying{}), now);
}

void Survey::step(Time now) {
  if (!mesh_.has_suspect()) {
    answer_due_ = never;
    return;
  }
  if (now >= answer_due_) {
    answer_due_ = never;
    watch_everyone(now);
  }
  if (now >= next_request_) ask_the_hubs(now);
}

void Survey::ask_the_hubs(Time now) {
  next_request_ = now + mesh_.timing().keepalive;
  answer_due_ = now + std::min<Duration>(mesh_.timing().least_allowance, detector::time_to_call);
  for (const int hub : mesh_.hubs().ranks()) {
    const AgentId id = mesh_.members()[hub].id;
    if (id == mesh_.self().id) {
      watch_everyone(now);
    } else if (asked_.insert(id).second) {
      mesh_.send(id, own_message(SurveyRequest{}), now);
    }
  }
}

void Survey::watch_everyone(Time now) {
  if (now < next_survey_) return;
  next_survey_ = now + mesh_.timing().keepalive;
  for (int agent = 0; agent < mesh_.members().size(); ++agent)
    mesh_.watch(mesh_.members()[agent].id, now);
}

}  // namespace relay
