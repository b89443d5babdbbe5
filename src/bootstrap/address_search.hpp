// Which of a name's addresses to call next, and what came of each. It has no sockets and no clock.
//
// A host does all its later work on the network by which it has reached the rendezvous. So that all
// hosts choose alike, an address counts only if those before it have failed while the rendezvous
// was known to be up. Otherwise the choice would depend on when that had begun to listen.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "os/address.hpp"

namespace relay::bootstrap {

class AddressSearch {
 public:
  /// Then the name is to be looked up again, for begin_round().
  bool is_round_over() const { return place_ >= round_.size(); }
  void begin_round(std::vector<os::Address> addresses);
  void note_unknown_name(std::string error) { lookup_error_ = std::move(error); }

  /// The address to call now. The round must not be over.
  const os::Address& call();
  /// Whether that call is only to learn if the rendezvous is up, and must say nothing.
  bool is_probing() const { return place_ > 0 && !is_known_to_be_up_; }
  /// The probe was answered, so the round starts again.
  void note_answer();
  void note_failure(std::string obstacle);

  /// What was last in the way at each address that was called, for people.
  std::string describe() const;

 private:
  std::vector<os::Address> round_;
  std::size_t place_ = 0;
  bool is_known_to_be_up_ = false;
  /// By address.
  std::map<std::string, std::string> obstacles_;
  /// Empty if the last look-up worked.
  std::string lookup_error_;
};

}  // namespace relay::bootstrap
