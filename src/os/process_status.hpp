// What /proc says of any process on this host.
#pragma once

#include <string>

namespace relay::os {

/// Zero if it has no parent here, or has gone.
int parent_of(int process_id);

/// Also if it is a zombie.
bool has_ended(int process_id);

/// Whether a signal is ending it. That takes long if it has much memory, or waits for a file
/// server.
bool is_being_killed(int process_id);

/// How many steps lead up to that ancestor: 1 for a parent. Zero if it is none.
int depth_below(int ancestor, int process_id);

/// The first few letters of its program's name, in printable ASCII. Empty if it has gone.
std::string program_of(int process_id);

/// Whether its program began with that NAME=VALUE in its environment. False if that can't be read.
bool was_started_with(int process_id, const std::string& variable);

}  // namespace relay::os
