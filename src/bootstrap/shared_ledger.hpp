// A process's LedgerMemory in real shared memory, which it hands to its agent as it enrols.
#pragma once

#include <optional>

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

  /// Takes a record lock, which ends with this process. Unlike a descriptor it passes to no child,
  /// and unlike a process ID it means the same in every namespace. To close a copy of the
  /// descriptor in this process ends it too.
  void hold();
  /// Nothing if the kernel won't say.
  std::optional<bool> is_held() const;

 private:
  std::span<Row> rows() override;
  std::span<Row> mapped_rows();

  os::Descriptor memory_;
  /// The header must not move, so the memory is mapped a second time once it has grown.
  os::Mapping first_page_;
  os::Mapping whole_;
};

}  // namespace relay
