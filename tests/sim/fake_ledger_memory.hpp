// Stands for the memory that a process shares with its agent.
#pragma once

#include <array>

#include "body.hpp"
#include "roster/ledger.hpp"

namespace relay::sim {

class FakeLedgerMemory final : public LedgerMemory {
 public:
  FakeLedgerMemory(const Stage& stage, const Thread& application)
      : stage_(stage), application_(application) {}

  /// A real application calls between its naps, where a simulated one sleeps until it is woken.
  Header& header() override {
    const bool is_paused = !application_.is_running() && !application_.pauses().empty();
    header_.attendance.last_call.store(
        is_paused ? application_.pauses().back().start : stage_.now(), std::memory_order_relaxed);
    return header_;
  }

  Row& row(ConveyorId conveyor) override {
    row_count_ = std::max<std::size_t>(row_count_, conveyor + 1);
    return rows_.at(conveyor);
  }

 private:
  std::span<Row> rows() override { return std::span{rows_}.first(row_count_); }

  const Stage& stage_;
  const Thread& application_;
  Header header_;
  std::array<Row, 2> rows_;
  std::size_t row_count_ = 0;
};

}  // namespace relay::sim
