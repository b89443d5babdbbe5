// A process's LedgerMemory in real shared memory, which it hands to its agent as it enrols.
#pragma once

#include <pthread.h>

#include <vector>

#include "os/mapping.hpp"
#include "roster/ledger.hpp"

namespace relay {

class SharedLedger final : public LedgerMemory {
 public:
  /// Its memory's name in /proc.
  static constexpr const char* label = "ledger";

  /// While a thread has one, its death shows in the ledger. Unlike a descriptor, this passes to no
  /// child and can't be closed, and unlike a process ID it means the same in every namespace.
  /// It must end on the thread that made it, and before the next is made.
  class Vigil {
   public:
    explicit Vigil(SharedLedger& ledger);
    Vigil(const Vigil&) = delete;
    Vigil& operator=(const Vigil&) = delete;
    ~Vigil();

   private:
    pthread_mutex_t& mutex_;
    bool is_held_;
  };

  SharedLedger();
  /// The agent's view of one. Throws Error if it is not one.
  explicit SharedLedger(os::Descriptor memory);

  int descriptor() const { return memory_.number(); }
  Header& header() override { return front().header; }
  const Conduct& conduct() const { return front().header.conduct; }
  const RecoveryFlags& recovery() const { return front().header.recovery; }
  const Attendance& attendance() const { return front().header.attendance; }
  Row& row(ConveyorId conveyor) override;
  /// A view that outlasts this object, until the process ends.
  Conduct& map_conduct_for_good() const;

  /// In the agent, once the process has gone. What it has written can still be read.
  void close_descriptor();
  /// In the agent, once the process is dead and in no generation. Only a copy of the header stays,
  /// since a process may have only so many mappings.
  void unmap();

  /// Whether a thread has died during its Vigil. It never waits, whatever the memory holds.
  bool has_died() const;

 private:
  /// What comes before the rows.
  struct Front {
    Header header;
    /// Robust, so the kernel marks it when its holder dies.
    pthread_mutex_t life;
  };

  Front& front() const { return *reinterpret_cast<Front*>(start().data()); }
  std::span<std::byte> start() const { return copy_.empty() ? first_page_.bytes() : copy_; }
  std::span<Row> rows() override;
  std::span<Row> mapped_rows();

  os::Descriptor memory_;
  /// The header must not move, so the memory is mapped a second time once it has grown.
  os::Mapping first_page_;
  os::Mapping whole_;
  mutable std::vector<std::byte> copy_;
};

}  // namespace relay
