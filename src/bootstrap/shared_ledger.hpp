// A process's LedgerMemory in real shared memory, which it hands to its agent as it enrols.
#pragma once

#include "membership/ledger.hpp"
#include "os/mapping.hpp"

namespace relay {

class SharedLedger final : public LedgerMemory {
 public:
  /// Its memory's name in /proc.
  static constexpr const char* label = "ledger";

  SharedLedger();
  /// The agent's view of one. Throws Error if it is not one.
  explicit SharedLedger(os::Descriptor memory);

  int descriptor() const { return memory_.number(); }
  Header& header() override { return *reinterpret_cast<Header*>(first_page_.bytes().data()); }
  const Conduct& conduct() const {
    return reinterpret_cast<const Header*>(first_page_.bytes().data())->conduct;
  }
  const Attendance& attendance() const {
    return reinterpret_cast<const Header*>(first_page_.bytes().data())->attendance;
  }
  Row& row(ConveyorId conveyor) override;

 private:
  std::span<Row> rows() override;
  std::span<Row> mapped_rows();

  os::Descriptor memory_;
  /// The header must not move, so the memory is mapped a second time once it has grown.
  os::Mapping first_page_;
  os::Mapping whole_;
};

}  // namespace relay
