// Reads from a container's conveyor what each of its queues waits for.
#pragma once

#include <optional>

#include "conveyor/engine.hpp"
#include "job/queue_survey.hpp"

namespace relay {

/// Mostly as ConveyorClient::Obstacles.
struct ContainerWaits {
  std::optional<ConveyorId> handler_awaits;
  std::optional<Rank> target;
  bool needs_consent = false;
  bool is_precaution = false;
  /// The program advances the conveyor, so a hop that has room needs only time.
  bool is_advanced = false;
};

/// `overflow` is that container's overflow memory.
void survey_queues(Engine& engine, const QueueId& overflow, const ContainerWaits& waits,
                   QueueSurvey& survey);

}  // namespace relay
