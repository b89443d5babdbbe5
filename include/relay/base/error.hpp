// The exceptions that Relay throws. A lost process is not among them: that is an outcome.
#pragma once

#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay {

/// The base of all; thrown itself when the system refuses something, such as descriptors.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The caller broke a rule of the interface, or gave an option that can't be met.
class MisuseError : public Error {
 public:
  using Error::Error;
};

/// The job never formed.
class StartupError : public Error {
 public:
  explicit StartupError(const std::string& message, std::vector<Rank> missing = {})
      : Error(message), missing_(std::move(missing)) {}

  /// The launch ranks that did not join, as far as they are known.
  const std::vector<Rank>& missing() const { return missing_; }

 private:
  std::vector<Rank> missing_;
};

/// Job::join() in a spare or a replacement: the job ended without admitting this process.
class NotAdmitted : public StartupError {
 public:
  using StartupError::StartupError;
};

/// This process is on a minority side, or the others have named it lost.
class RegroupRefused : public Error {
 public:
  using Error::Error;
};

}  // namespace relay
