#include "muster/invitation.hpp"

#include "os/text.hpp"

namespace relay::muster {
namespace {

constexpr const char* heading = "relay-invitation-1";

}  // namespace

std::string Invitation::to_text() const {
  return concat(heading, ' ', host, ' ', port, ' ', secret, '\n');
}

std::optional<Invitation> Invitation::parse(const std::string& text) {
  std::istringstream words{text};
  std::string first_word;
  Invitation invitation;
  words >> first_word >> invitation.host >> invitation.port >> invitation.secret;
  // Without the end of the line, the secret may have been cut short.
  if (first_word != heading || words.get() != '\n') return std::nullopt;
  return invitation;
}

}  // namespace relay::muster
