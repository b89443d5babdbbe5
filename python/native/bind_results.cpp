// The reader of commits on disk, for relay/results.py.
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "bindings.hpp"
#include "container_handle.hpp"
#include "results/commit_reader.hpp"
#include "results/container_type.hpp"
#include "session.hpp"

namespace relay::python {
namespace {

namespace py = pybind11;

using detail::Bytes;
using results::CommitReader;

Elements elements_of_bytes(Bytes bytes) {
  const auto owner = std::make_shared<Bytes>(std::move(bytes));
  return {std::as_writable_bytes(std::span{*owner}), owner};
}

Table read_part(const CommitReader& commit, std::size_t container, std::size_t part, bool is_array,
                std::size_t key_bytes, std::size_t element_bytes, bool has_lists) {
  const WithoutGil unlocked;
  auto [keys, values] =
      commit.read(container, {is_array, key_bytes, element_bytes, has_lists ? 1 : 0}, part);
  Table table{.keys = elements_of_bytes(std::move(keys)), .values = {}, .offsets = {}, .found = {}};
  if (!has_lists) {
    table.values = elements_of_bytes(std::move(values));
    return table;
  }
  // The elements move up to where the counts were.
  std::vector<std::int64_t> offsets{0};
  offsets.reserve(table.keys.bytes.size() / key_bytes + 1);
  for (detail::Reader lists{values}; !lists.empty();) {
    const auto count = lists.take<std::int64_t>();
    const std::string_view elements = lists.take_bytes(count * element_bytes);
    std::memmove(&values[offsets.back() * element_bytes], elements.data(), elements.size());
    offsets.push_back(offsets.back() + count);
  }
  values.resize(offsets.back() * element_bytes);
  table.values = elements_of_bytes(std::move(values));
  table.offsets = elements_of(std::move(offsets));
  return table;
}

/// Whether it is an array, and the types of its keys and values.
std::optional<std::tuple<bool, std::string, std::string>> parse_type(const std::string& text) {
  const auto type = results::ContainerType::parse(text);
  if (!type) return std::nullopt;
  return std::tuple{type->array_size.has_value(), type->key, type->value};
}

auto tuple_of(const ContainerInfo& one) {
  return std::tuple{one.number, one.name, one.type, one.operation, one.bytes};
}

}  // namespace

void bind_commit_reader(py::module_& module) {
  module.def("parse_container_type", parse_type);
  py::class_<CommitReader>(module, "CommitReader")
      .def(py::init([](const std::string& directory, bool allows_half_a_phase) {
        const WithoutGil unlocked;
        return CommitReader::of_results(directory, allows_half_a_phase);
      }))
      .def("phases", [](const CommitReader& self) { return self.written().manifest.phases; })
      .def("has_half_a_phase", &CommitReader::has_half_a_phase)
      .def("parts", &CommitReader::parts)
      .def("containers",
           [](const CommitReader& self) {
             std::vector<decltype(tuple_of({}))> all;
             for (const ContainerInfo& one : self.containers()) all.push_back(tuple_of(one));
             return all;
           })
      .def("find", [](const CommitReader& self,
                      const ContainerId& id) { return tuple_of(self.find_result(id)); })
      .def("read", read_part);
}

}  // namespace relay::python
