#include "relay/results.hpp"

#include "os/text.hpp"
#include "results/commit_reader.hpp"
#include "results/container_type.hpp"
#include "results/padding.hpp"

namespace relay {

using results::CommitReader;

detail::Columns detail::read_columns(const CommitReader& commit, std::size_t container,
                                     const RecordLayout& layout, std::size_t part) {
  return commit.read(container, layout, part);
}

Results::Results(const std::filesystem::path& directory, const ResultOptions& options)
    : commit_(std::make_shared<const CommitReader>(
          CommitReader::of_results(directory, options.allows_half_a_phase))),
      trusts_old_types_(options.trusts_old_types) {}

std::uint64_t Results::phases() const {
  return commit_->written().manifest.phases;
}

bool Results::has_half_a_phase() const {
  return commit_->has_half_a_phase();
}

const std::vector<ContainerInfo>& Results::containers() const {
  return commit_->containers();
}

std::size_t Results::parts() const {
  return commit_->parts();
}

std::size_t Results::find(const ContainerId& id, bool is_array, const std::string& key_type,
                          const std::string& value_type) const {
  const ContainerInfo& container = commit_->find_result(id);
  if (container.type.empty()) {
    if (trusts_old_types_) return container.number;
    throw MisuseError(
        "the commit is of format 1 or 2, which can't show one container's types. If you are sure "
        "of them, set the option trusts_old_types");
  }
  const auto type = results::ContainerType::parse(container.type);
  if (type && type->array_size.has_value() == is_array &&
      results::can_read_as(type->key, key_type) && results::can_read_as(type->value, value_type))
    return container.number;
  throw MisuseError(
      concat("the container ", results::title_of(container), " is ", container.type, ", and not ",
             is_array ? "an array of " : concat("a map from ", key_type, " to "), value_type));
}

}  // namespace relay
