#include "roster/probation.hpp"

#include <algorithm>

namespace relay {

int Probation::failures_of(Rank launch_rank) const {
  const auto found = std::ranges::find(records, launch_rank, &Record::launch_rank);
  return found == records.end() ? 0 : found->failures;
}

void Probation::note_failure(Rank launch_rank) {
  const auto found = std::ranges::find(records, launch_rank, &Record::launch_rank);
  if (found == records.end()) return records.push_back({launch_rank, 1});
  ++found->failures;
}

void Probation::note_success(Rank launch_rank) {
  std::erase_if(records, [&](const Record& record) { return record.launch_rank == launch_rank; });
}

bool Probation::fits(int size, int generation) const {
  const auto is_a_count = [&](int count) { return count >= 0 && count <= generation; };
  return ranks.fits(size) && is_a_count(failed_admissions) &&
         std::ranges::all_of(records, is_a_count, &Record::failures);
}

}  // namespace relay
