// Overflow memory: a queue of items that a conveyor has not yet taken.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <span>

#include "relay/base/rank.hpp"

namespace relay::detail {

class Spool;

class Backlog {
 public:
  struct Entry {
    Rank target;
    std::span<const std::byte> item;
  };

  /// Pages are touched only as the queue grows. If it may grow past its capacity, what it takes for
  /// that is given back as it empties. If not, the rest goes to a scratch file.
  explicit Backlog(std::size_t capacity_bytes, bool may_grow = false);
  ~Backlog();

  bool empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }
  std::size_t used_bytes() const { return used_bytes_; }
  std::size_t capacity_bytes() const { return ring_.capacity_bytes(); }
  bool may_grow() const { return may_grow_; }
  /// The capacity, and what leads to and from the file. Very large items there come on top.
  std::size_t memory_bound_bytes() const;
  /// What it holds now beyond its capacity, in memory or in the file.
  std::size_t grown_bytes() const;

  enum class Push : std::uint8_t { taken, lacks_memory, lacks_disk };

  /// Unless it is taken, clear() must follow.
  [[nodiscard]] Push push(Rank target, std::span<const std::byte> item);
  /// The item stays where it is until the next push() or pop().
  Entry front() const;
  /// If the file does not give the next item back, this drops all and throws.
  void pop();
  void clear();

 private:
  /// Each item lies in one piece, so pieces at the end and in the middle may go unused.
  class Ring {
   public:
    explicit Ring(std::size_t capacity_bytes);

    bool empty() const { return back_ == 0; }
    std::size_t capacity_bytes() const { return capacity_bytes_; }

    [[nodiscard]] bool push(Rank target, std::span<const std::byte> item);
    Entry front() const;
    void pop();
    void clear() { front_ = back_ = wrapped_back_ = 0; }
    /// Moves the entries to the start, which leaves all free room in one piece.
    void compact();

   private:
    std::size_t capacity_bytes_;
    std::unique_ptr<std::byte[]> memory_;
    // The older entries run from front_ to back_. Once the end of the memory is reached, newer ones
    // run from its start to wrapped_back_.
    std::size_t front_ = 0;
    std::size_t back_ = 0;
    std::size_t wrapped_back_ = 0;
  };

  Push push_beyond_the_capacity(Rank target, std::span<const std::byte> item);

  Ring ring_;
  /// Their entries come after those of ring_. None is empty.
  std::list<Ring> extensions_;
  /// So do these. Null while it would be empty.
  std::unique_ptr<Spool> spool_;
  bool may_grow_;
  std::size_t size_ = 0;
  std::size_t used_bytes_ = 0;
  std::size_t grown_bytes_ = 0;
};

}  // namespace relay::detail
