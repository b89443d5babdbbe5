// A process numbers its Checkpoints from 1, in the order in which any thread makes them.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace relay::state {

std::int64_t number_new_checkpoints(const std::string& name);
std::int64_t checkpoints_made();

void note_checkpoints_destroyed(std::int64_t number);
bool were_checkpoints_destroyed(std::int64_t number);
/// By number: those that exist, and that no job has restored.
std::map<std::int64_t, std::string> names_of_unused_checkpoints();

void note_checkpoints_used(std::int64_t number);
/// The highest number of those that any job has restored, or 0.
std::int64_t last_checkpoints_used();

}  // namespace relay::state
