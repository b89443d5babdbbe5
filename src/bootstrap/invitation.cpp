#include "bootstrap/invitation.hpp"

#include "channel/secret.hpp"
#include "os/address.hpp"
#include "os/environment.hpp"
#include "os/text.hpp"

namespace relay::bootstrap {
namespace {

constexpr const char* heading = "relay-invitation-1";

}  // namespace

std::string Invitation::to_text() const {
  return concat(heading, ' ', host, ' ', port, ' ', secret, '\n');
}

std::optional<Invitation> Invitation::parse(const std::string& text) {
  auto words = in_plain_locale(std::istringstream{text});
  std::string first_word;
  Invitation invitation;
  words >> first_word >> invitation.host >> invitation.port >> invitation.secret;
  // Without the end of the line, the secret may have been cut short.
  if (first_word != heading || words.get() != '\n') return std::nullopt;
  return invitation;
}

std::string agents_socket_for(const std::string& secret) {
  return "relay-agent-" + Secret{secret}.narrowed(os::network_key()).fingerprint();
}

Duration invited_timeout() {
  return os::seconds_from_environment("RELAY_STARTUP_TIMEOUT_S").value_or(60s);
}

}  // namespace relay::bootstrap
