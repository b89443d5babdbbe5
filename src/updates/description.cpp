#include "relay/updates/detail/description.hpp"

#include "relay/updates/detail/registration.hpp"

namespace relay::detail {

std::string lasting_name(const std::type_info& type) {
  const std::string name = type.name();
  // The ABI's numbers read "{unnamed type#1}" and "{lambda()#1}". Clang also has "$_1", and GCC
  // "._anon_1".
  const bool is_numbered = name.find_first_of("$.") != std::string::npos ||
                           demangled(name).find('#') != std::string::npos;
  return is_numbered ? "" : name;
}

}  // namespace relay::detail
