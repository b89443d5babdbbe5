#include "errors.hpp"

#include <array>
#include <new>

#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::c {
namespace {

/// Of fixed size, so that it can report a lack of memory too.
thread_local std::array<char, 2048> last_message{};

}  // namespace

int report(int code, std::string_view message) noexcept {
  last_message[message.copy(last_message.data(), last_message.size() - 1)] = '\0';
  return code;
}

int report_current_exception() noexcept {
  try {
    throw;
  } catch (const MisuseError& error) {
    return report(RELAY_ERROR_MISUSE, error.what());
  } catch (const NotAdmitted& error) {
    return report(RELAY_ERROR_NOT_ADMITTED, error.what());
  } catch (const StartupError& error) {
    return report(RELAY_ERROR_STARTUP, error.what());
  } catch (const RegroupRefused& error) {
    return report(RELAY_ERROR_REFUSED, error.what());
  } catch (const std::bad_alloc&) {
    return report(RELAY_ERROR_MEMORY, "out of memory");
  } catch (const std::exception& error) {
    return report(RELAY_ERROR_SYSTEM, error.what());
  } catch (...) {
    return report(RELAY_ERROR_SYSTEM, "an exception of unknown type");
  }
}

void reject_null(const char* what) {
  throw MisuseError(concat(what, " is NULL"));
}

}  // namespace relay::c

const char* relay_error_message() {
  return relay::c::last_message.data();
}
