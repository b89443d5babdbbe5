// A conveyor as a container has it: with a client, and with the calls that a program doesn't get.
#pragma once

#include "relay/conveyor.hpp"

namespace relay::detail {

template <Item T>
class AttachedConveyor : public Conveyor<T> {
 public:
  /// Without a client it is a plain conveyor.
  AttachedConveyor(const Job& job, const ConveyorOptions& options, ConveyorClient* client)
      : Conveyor<T>(job, options, client) {}

  // Their callers have been through the thread guard.
  [[nodiscard, gnu::always_inline]] bool push(Rank target, const T& item) {
    return this->push_item(target, &item, sizeof(T));
  }
  [[nodiscard, gnu::always_inline]] std::optional<Arrival<T>> pull() { return this->pull_item(); }

  using Conveyor<T>::pull_items;
  using ConveyorBase::enter;
  using ConveyorBase::pull_record;
  using ConveyorBase::pull_records;
  using ConveyorBase::pull_state;
  using ConveyorBase::push_admitted;
  using ConveyorBase::push_item;
  using ConveyorBase::push_series;
  using ConveyorBase::push_state;
  using ConveyorBase::push_without_call;
  using ConveyorBase::replay;
  using ConveyorBase::sender_of;
};

}  // namespace relay::detail
