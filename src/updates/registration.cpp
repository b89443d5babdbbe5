#include "relay/updates/detail/registration.hpp"

#include <cxxabi.h>

#include <cstdlib>
#include <memory>

#include "os/text.hpp"
#include "relay/base/error.hpp"
#include "relay/updates/detail/label.hpp"

namespace relay::detail {

Registration::Registration(Updates& updates, const std::type_info& type,
                           const UpdateOptions& options)
    : updates_(updates), type_and_label_(type.name(), own_label(options)) {
  const ThreadGuard::Entry entry{updates_.thread_guard_};
  updates_.require_admitted(entry);
  if (updates_.types_and_labels_.insert(type_and_label_).second) return;
  const Job& job = updates.job();
  throw MisuseError(concat("rank ", job.rank(), " (on ", job.host_of(job.rank()),
                           ") made a second container of the same types and label, so the two "
                           "could be mixed up. ",
                           advice_on_labels, ". Their type is ", demangled(type.name())));
}

Registration::~Registration() {
  updates_.types_and_labels_.erase(type_and_label_);
}

std::string demangled(const std::string& name) {
  const std::unique_ptr<char, void (*)(void*)> text{
      abi::__cxa_demangle(name.c_str(), nullptr, nullptr, nullptr), std::free};
  return text ? text.get() : name;
}

}  // namespace relay::detail
