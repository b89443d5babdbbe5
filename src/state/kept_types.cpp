#include "state/kept_types.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "os/text.hpp"
#include "relay/updates/detail/registration.hpp"
#include "relay/updates/detail/stored_hash.hpp"

namespace relay::state {
namespace {

constexpr const char* has_other_types =
    "the last commit has other containers or values than this State. Make the same types and "
    "sizes in the same order, or use another directory";

/// Types that differ in the program, such as long and long long, may be one in a commit.
void require_told_apart(const detail::KeptValues& values) {
  for (std::size_t index = 0; index < values.names.size(); ++index) {
    const std::string& name = values.names[index];
    if (name.empty() && std::ranges::count(values.descriptions, values.descriptions[index]) > 1) {
      throw MisuseError(concat("a State keeps two values that are both ",
                               values.descriptions[index],
                               ", so a restore could mix them up. Give each a name: "
                               "relay::named(\"reads\", reads)"));
    }
    if (!name.empty() && std::ranges::count(values.names, name) > 1)
      throw MisuseError(concat("a State keeps two values with the name ", name));
  }
}

/// One may gain a name. It can do without one only while no other has its type.
void require_same_names(const char* kind, std::span<const std::string> before,
                        std::span<const std::string> now) {
  for (std::size_t index = 0; index < std::min(before.size(), now.size()); ++index) {
    if (before[index] == now[index] || before[index].empty() || now[index].empty()) continue;
    throw MisuseError(concat("the last commit has the ", kind, " ", before[index],
                             " where this State has ", now[index],
                             ". Give it the same names in the same order, or use another "
                             "directory"));
  }
}

/// By the place of a field, or a version, as description_of() writes them.
bool has_struct(const detail::StoredType& type) {
  return type.description.find(" @") != std::string::npos ||
         type.description.find("{version ") != std::string::npos;
}

}  // namespace

KeptTypes::KeptTypes(const detail::KeptValues& values,
                     std::span<const detail::KeptPart* const> containers)
    : types_{values.stored_type}, value_names_(values.names) {
  require_told_apart(values);
  std::set<std::pair<std::string, std::uint64_t>> types_and_labels;
  for (const detail::KeptPart* const part : containers) {
    const std::string& name = part->given_name;
    if (!name.empty() && std::ranges::count(container_names_, name) > 0)
      throw MisuseError(concat("a State keeps two containers with the name ", name));
    container_names_.push_back(name);
    const detail::StoredType& type = types_.emplace_back(part->stored_type());
    if (types_and_labels.emplace(type.description, part->name).second) continue;
    throw MisuseError(concat("a State keeps two containers with one label that are both ",
                             type.description, ", so a restore could mix them up. ",
                             detail::advice_on_labels));
  }
  for (const detail::StoredType& type : types_) {
    detail::mix_into_label(label_, checksum_of(type.description));
  }
}

std::vector<std::string> KeptTypes::descriptions() const {
  std::vector<std::string> descriptions(types_.size());
  std::ranges::transform(types_, descriptions.begin(), &detail::StoredType::description);
  return descriptions;
}

std::vector<std::string> KeptTypes::operations() const {
  std::vector<std::string> operations(types_.size());
  std::ranges::transform(types_, operations.begin(), &detail::StoredType::operation);
  return operations;
}

void KeptTypes::require_listed_fields() const {
  for (const detail::StoredType& type : types_) {
    if (type.unlisted.empty()) continue;
    throw MisuseError(concat(
        "a container of ", detail::demangled(type.unlisted),
        " can't go to a directory until each struct in it lists all its fields. Add this line "
        "inside the struct: RELAY_FIELDS(first_field, second_field). Commits that are there will "
        "open. For a struct with a union or a pointer, or of another library, see docs/state.md"));
  }
}

bool KeptTypes::has_old_label(std::uint64_t label) const {
  return detail::holds_for_any_numbering([&] {
    detail::OldLabels all = types_.front().old();
    for (const detail::StoredType& type : std::span{types_}.subspan(1)) {
      const detail::OldLabels old = type.old();
      detail::mix_into_label(all.in_format_1, old.in_format_1);
      detail::mix_into_label(all.in_format_2, old.in_format_2);
    }
    return label == all.in_format_1 || label == all.in_format_2;
  });
}

void KeptTypes::require_label_of(const Manifest& manifest) const {
  // A commit has the receipts as one more container, and types_ has the values.
  if (manifest.receipts() + 1 != types_.size() ||
      (manifest.label != label_ && !has_old_label(manifest.label)))
    throw MisuseError(has_other_types);
  for (std::size_t index = 0; index < std::min(types_.size(), manifest.operations.size());
       ++index) {
    const std::string& before = manifest.operations[index];
    const std::string& now = types_[index].operation;
    if (detail::may_follow_operation(before, now)) continue;
    throw MisuseError(concat("the last commit has ", types_[index].description,
                             " with the operation ", before, ", where this State has ", now,
                             ". Give it the same operation, or use another directory"));
  }
  require_same_names("value", manifest.value_names, value_names_);
}

void KeptTypes::require_structs_recorded(const Manifest& manifest) const {
  const auto found = std::ranges::find_if(types_, has_struct);
  if (manifest.label == label_ || found == types_.end()) return;
  throw MisuseError(
      concat("the last commit is of format 1 or 2, which can't show whether the "
             "fields of a struct have changed. If none has in ",
             found->description,
             " or in any other stored type, set the option trusts_old_structs of "
             "the Checkpoints until it has made one commit"));
}

void KeptTypes::require_same_as(const WrittenCommit& written) const {
  for (std::size_t index = 0; index < std::min(types_.size(), written.descriptions.size());
       ++index) {
    if (written.descriptions[index] == types_[index].description) continue;
    if (index > written.manifest.receipts()) break;
    throw MisuseError(concat(has_other_types, ". It has ", written.descriptions[index],
                             " where this has ", types_[index].description));
  }
  require_label_of(written.manifest);
  require_same_names("container", written.container_names, container_names_);
  for (std::size_t index = 0; index < std::min(types_.size() - 1, written.outlines.size());
       ++index) {
    if (types_[index + 1].old().outline.contradicts(written.outlines[index])) {
      throw MisuseError(has_other_types);
    }
  }
}

}  // namespace relay::state
