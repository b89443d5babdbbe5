// The types that a State keeps, and whether a commit has the same.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "relay/updates/detail/kept_part.hpp"
#include "relay/updates/detail/stored_type.hpp"
#include "state/manifest_file.hpp"

namespace relay::state {

/// Its checks throw MisuseError.
class KeptTypes {
 public:
  KeptTypes() = default;
  /// Throws if two of the containers could be taken for each other in a commit.
  KeptTypes(const detail::StoredType& values, std::span<const detail::KeptPart* const> containers);

  /// Stands for all the descriptions.
  std::uint64_t label() const { return label_; }
  /// Both are of the values, and then of each container.
  std::vector<std::string> descriptions() const;
  std::vector<std::string> operations() const;

  /// Only such types may go to a directory.
  void require_listed_fields() const;
  /// A commit of an older format passes by the label that its release would have given.
  /// The operations must fit too.
  void require_label_of(const Manifest& manifest) const;
  /// The same, with a message that shows the difference.
  void require_same_as(const WrittenCommit& written) const;

 private:
  bool has_old_label(std::uint64_t label) const;

  /// Of the values, and then of each container.
  std::vector<detail::StoredType> types_;
  std::uint64_t label_ = 0;
};

}  // namespace relay::state
