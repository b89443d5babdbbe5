// Someone without the secret stands between two genuine ends, and alters or replaces each of the
// three messages. An end succeeds exactly if all that led up to its verdict was left alone.
#include <algorithm>

#include "peers.hpp"

namespace relay::fuzz {
namespace {

enum Meddling { flip_bits, replace, meddling_count };

/// Returns whether the message arrived as it was sent.
bool carry(Handshake& sender, Handshake& receiver, Step& step) {
  const wire::Bytes sent = sender.take_output();
  wire::Bytes arriving = step.choose(meddling_count) == replace ? wire::Bytes{} : sent;
  arriving.resize(receiver.expected_bytes());
  for (std::size_t index = 0; index < std::min(arriving.size(), step.bytes.size()); ++index) {
    arriving[index] ^= step.bytes[index];
  }
  if (receiver.state() == Handshake::State::in_progress) receiver.receive(arriving);
  return arriving == sent;
}

bool has_succeeded(const Handshake& end) {
  return end.state() == Handshake::State::succeeded;
}

}  // namespace

std::vector<Script> seeds() {
  const Step untouched{flip_bits, wire::Bytes(48)};
  return {{untouched, untouched, untouched}};
}

void play(Script script) {
  static const Secret secret{secret_text};
  script.resize(3);
  Handshake acceptor = Handshake::of_acceptor(secret, callees_of_process(1), {});
  Handshake dialler = Handshake::of_dialler(secret, {Purpose::link, 1}, {});

  bool is_untouched = carry(acceptor, dialler, script[0]);
  is_untouched &= carry(dialler, acceptor, script[1]);
  require(has_succeeded(acceptor) == is_untouched, "the acceptor lets in just a genuine answer");
  is_untouched &= carry(acceptor, dialler, script[2]);
  require(has_succeeded(dialler) == is_untouched, "the dialler trusts just a genuine proof");
  require(dialler.state() != Handshake::State::misdirected, "nobody can forge a newcomer's word");
}

}  // namespace relay::fuzz
