// The types that a State keeps, and whether a commit has the same.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "relay/state/detail/kept_values.hpp"
#include "relay/updates/detail/kept_part.hpp"
#include "relay/updates/detail/stored_type.hpp"
#include "state/manifest_file.hpp"

namespace relay::state {

/// Its checks throw MisuseError.
class KeptTypes {
 public:
  KeptTypes() = default;
  /// Throws if two of the values or containers could be taken for each other in a commit.
  KeptTypes(const detail::KeptValues& values, std::span<const detail::KeptPart* const> containers);

  /// Stands for all the descriptions.
  std::uint64_t label() const { return label_; }
  /// Both are of the values, and then of each container.
  std::vector<std::string> descriptions() const;
  std::vector<std::string> operations() const;
  const std::vector<std::string>& value_names() const { return value_names_; }
  const std::vector<std::string>& container_names() const { return container_names_; }

  /// Only such types may go to a directory.
  void require_listed_fields() const;
  /// A commit of an older format passes by the label that its release would have given.
  /// The operations and the names of the values must fit too.
  void require_label_of(const Manifest& manifest) const;
  /// The same, with a message that shows the difference.
  void require_same_as(const WrittenCommit& written) const;
  /// For a commit that has passed those. Throws if it has a struct that its format can't describe.
  void require_structs_recorded(const Manifest& manifest) const;

 private:
  bool has_old_label(std::uint64_t label) const;

  /// Of the values, and then of each container.
  std::vector<detail::StoredType> types_;
  std::vector<std::string> value_names_;
  std::vector<std::string> container_names_;
  std::uint64_t label_ = 0;
};

}  // namespace relay::state
