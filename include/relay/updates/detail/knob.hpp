// Settings of an experiment.
#pragma once
#include <cstdlib>
namespace relay::detail {
inline long knob(const char* name, long otherwise) {
  const char* const text = std::getenv(name);
  return text == nullptr ? otherwise : std::atol(text);
}
inline const long knob_lanes = knob("LANES", 1024);
inline const long knob_share = knob("SHARE", 2);
inline const std::size_t knob_chunk = knob("CHUNK", 128);
inline const long knob_two = knob("TWO", 1);
inline const long knob_sweep = knob("SWEEP", 0);
inline const long knob_fused = knob("FUSED", 0);
inline const long knob_idle = knob("IDLE", 1);
inline const long knob_split = knob("SPLIT", 1);
inline const long knob_least = knob("LEAST", 8);
inline const long knob_sse = knob("SSE", 1);
inline const long knob_open = knob("OPEN", 1);
}
