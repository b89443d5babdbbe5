#include "bootstrap/address_search.hpp"

#include "os/text.hpp"

namespace relay::bootstrap {

void AddressSearch::begin_round(std::vector<os::Address> addresses) {
  round_ = std::move(addresses);
  place_ = 0;
  is_known_to_be_up_ = false;
  lookup_error_.clear();
}

const os::Address& AddressSearch::call() {
  const os::Address& address = round_.at(place_);
  obstacles_.try_emplace(address.to_string(), "no answer");
  return address;
}

void AddressSearch::note_answer() {
  is_known_to_be_up_ = true;
  place_ = 0;
}

void AddressSearch::note_failure(std::string obstacle) {
  obstacles_[round_.at(place_++).to_string()] = std::move(obstacle);
}

std::string AddressSearch::describe() const {
  std::string text = lookup_error_;
  for (const auto& [address, obstacle] : obstacles_)
    text += concat(text.empty() ? "" : "; ", obstacle, " at ", address);
  return text;
}

}  // namespace relay::bootstrap
