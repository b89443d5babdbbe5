#include "job/program_place.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "channel/checksum.hpp"

namespace relay {

void ProgramPlace::begin_call(std::string_view site) {
  site_ = checksum(std::as_bytes(std::span{site}), 0) | 1;
  follows_work_ = has_worked_;
  is_repeated_ = !earlier_sites_.insert(site_).second;
  has_restored_ = has_met_stray_ = false;
}

void ProgramPlace::end_call() {
  site_ = anywhere;
}

bool ProgramPlace::note_conveyor() {
  if (is_in_hand_over) return true;
  has_worked_ = true;
  const std::vector<Site> demands = std::exchange(demands_of_others_, {});
  follows_work_ |= !demands.empty();
  return demands.empty() || std::ranges::count(demands, site_) > 0;
}

}  // namespace relay
