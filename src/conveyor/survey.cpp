#include "conveyor/survey.hpp"

namespace relay {

void survey_queues(Engine& engine, const QueueId& overflow, const ContainerWaits& waits,
                   QueueSurvey& survey) {
  const Rank self = overflow.rank;
  const ConveyorId conveyor = overflow.conveyor;
  const std::span<Porter> porters = engine.porters();
  const auto far_end = [&](int hop, std::size_t link) -> QueueId {
    const std::span<const Rank> peers = porters[hop].peers();
    const auto& lanes = porters[hop].lane_routes().lanes;
    if (lanes.empty()) return {peers[link], conveyor, hop, self};
    return {peers[lanes[link].gateway], conveyor, hop, lanes[link].exit};
  };

  QueueWait& of_overflow = survey[overflow];
  if (waits.target) {
    of_overflow.next = waits.needs_consent ? QueueId{*waits.target, conveyor, QueueId::handler}
                                           : far_end(0, engine.first_link_to(*waits.target));
  } else if (waits.handler_awaits == conveyor) {
    // With nothing to send, only a walk of the program's holds the handler back.
    of_overflow.items_taken = engine.pulled();
    of_overflow.may_end_soon = true;
  }
  QueueWait& of_handler = survey[{self, conveyor, QueueId::handler}];
  if (waits.handler_awaits) {
    of_handler.next = QueueId{self, *waits.handler_awaits};
    of_handler.is_precaution = waits.is_precaution;
  } else {
    of_handler.items_taken = engine.pulled();
  }

  for (int hop = 0; hop < std::ssize(porters); ++hop) {
    Porter& porter = porters[hop];
    const auto& [lanes, exits] = porter.lane_routes();
    for (int exit = 0; exit < std::ssize(exits); ++exit)
      survey[{self, conveyor, hop, exit}].next = far_end(hop + 1, exits[exit]);
    for (std::size_t link = 0; lanes.empty() && link < porter.peers().size(); ++link) {
      QueueWait& wait = survey[{self, conveyor, hop, porter.peers()[link]}];
      if (!porter.has_arrivals(link)) continue;
      if (&porter == &porters.back()) {
        wait = of_handler;
      } else if (const auto awaited = porter.awaited_link(link)) {
        wait.next = far_end(hop + 1, *awaited);
      } else if (!waits.is_advanced) {
        wait.items_taken = porter.passed_on();
      }
    }
  }
  of_handler.may_end_soon = true;
}

}  // namespace relay
