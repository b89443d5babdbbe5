// The updates layer's containers, all in use at once.
#pragma once

#include <functional>
#include <memory>

#include "control.hpp"
#include "relay/job.hpp"

namespace audit {

class Containers {
 public:
  virtual ~Containers() = default;

  /// Updates each container, for as long as `floods` holds if that is longer, and then finishes.
  virtual relay::Status run_phase(Word round, Mode mode, const std::function<bool()>& floods) = 0;
  /// Why the last phase failed. Checks that one more fails too.
  virtual relay::Failure confirm_failure() = 0;
};

/// With this much, a target takes large parcels one at a time.
constexpr Word least_assembly_parcels = 3;

/// The mailbox for items of variable size gets memory for `assembly_parcels` of the largest.
std::unique_ptr<Containers> make_containers(const relay::Job& job, Word seed, Word assembly_parcels,
                                            Books& record);

}  // namespace audit
