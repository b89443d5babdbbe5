#include "conveyor/put_off_misuse.hpp"

#include <exception>
#include <utility>

#include "roster/ledger.hpp"

namespace relay {
namespace {

thread_local PutOffMisuse* innermost = nullptr;

}  // namespace

PutOffMisuse::PutOffMisuse(Ledger* ledger, const void* updates)
    : ledger_(ledger),
      updates_(updates),
      outer_(std::exchange(innermost, this)),
      exceptions_before_(std::uncaught_exceptions()) {}

PutOffMisuse::~PutOffMisuse() {
  innermost = outer_;
  raise();
}

bool PutOffMisuse::take(const void* ledger_or_updates, const std::string& message) {
  PutOffMisuse* const scope = innermost;
  if (scope == nullptr || std::uncaught_exceptions() <= scope->exceptions_before_) return false;
  if (ledger_or_updates != scope->ledger_ && ledger_or_updates != scope->updates_) return false;
  if (!scope->message_) scope->message_ = message;
  return true;
}

void PutOffMisuse::raise_if_any() {
  for (PutOffMisuse* scope = innermost; scope != nullptr; scope = scope->outer_) scope->raise();
}

void PutOffMisuse::raise() {
  if (!message_) return;
  if (!ledger_->is_halted()) ledger_->raise_alarm({Reason::misuse, std::move(*message_)});
  message_.reset();
}

}  // namespace relay
