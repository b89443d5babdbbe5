// The processes of an MPI job, and the untimed collective steps around a measurement.
// MPI's default handler ends the job at any error, so no call's result needs checking.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <vector>

#include "workload/tally.hpp"

namespace bench {

class World {
 public:
  World() {
    MPI_Init(nullptr, nullptr);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &size_);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &host_);
  }
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World() {
    MPI_Comm_free(&host_);
    MPI_Finalize();
  }

  int rank() const { return rank_; }
  int size() const { return size_; }

  void barrier() const { MPI_Barrier(MPI_COMM_WORLD); }
  std::uint64_t sum(std::uint64_t value) const { return reduce(value, MPI_SUM, MPI_COMM_WORLD); }
  std::uint64_t max(std::uint64_t value) const { return reduce(value, MPI_MAX, MPI_COMM_WORLD); }

  std::uint64_t from_rank_zero(std::uint64_t value) const { return sum(rank_ == 0 ? value : 0); }

  int host_count() const {
    int rank_on_host = 0;
    MPI_Comm_rank(host_, &rank_on_host);
    return static_cast<int>(sum(rank_on_host == 0 ? 1 : 0));
  }

  int first_rank_on_host() const { return static_cast<int>(reduce(rank_, MPI_MIN, host_)); }

  /// Hosts share no clock, so each takes its first start and last end, and the longest counts.
  std::uint64_t longest_span(std::uint64_t start, std::uint64_t end) const {
    const std::uint64_t first_start = reduce(start, MPI_MIN, host_);
    return max(reduce(end, MPI_MAX, host_) - first_start);
  }

  /// The sum of every process's tally for this one.
  Tally scatter_and_add(const std::vector<Tally>& by_target) const {
    Tally total;
    MPI_Reduce_scatter_block(by_target.data(), &total, sizeof total / sizeof(std::uint64_t),
                             MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    return total;
  }

 private:
  static std::uint64_t reduce(std::uint64_t value, MPI_Op operation, MPI_Comm among) {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_UINT64_T, operation, among);
    return value;
  }

  int rank_ = 0;
  int size_ = 0;
  MPI_Comm host_ = MPI_COMM_NULL;
};

}  // namespace bench
