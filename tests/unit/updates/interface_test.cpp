// Misuse of the updates layer that must not compile.
#include <cstdint>
#include <functional>
#include <string>

#include "relay/relay.hpp"

namespace relay {
namespace {

using Word = std::uint64_t;

struct Padded {
  std::uint8_t small;
  Word large;
};

struct IgnoreNames {
  void operator()(std::vector<std::string>& /*names*/, Word /*argument*/) const {}
};

template <typename Container>
concept CanAdd = requires(Container container) {
  container.add(0, 1);
};
template <typename Container>
concept CanAppend = requires(Container container) {
  container.append(0, 1);
};
template <typename Key>
concept CanBeAKey = requires {
  typename HashMap<Key, Word>;
};
template <typename Container>
concept CanGather = requires(Updates updates, Container container) {
  Gather{updates, container};
};

static_assert(CanAdd<Array<Word>> && CanAdd<Array<Word, Combining<Add>>> && !CanAdd<Lists<Word>>);
static_assert(CanAppend<Lists<Word>> && !CanAppend<HashMap<Word, Word>>);
static_assert(CanBeAKey<Word> && !CanBeAKey<Padded> && !CanBeAKey<double> && !CanBeAKey<int*>);
static_assert(!CanBeAKey<std::string>);
static_assert(CanGather<Array<Word>> && CanGather<Lists<Word>>);
static_assert(!CanGather<Array<std::vector<std::string>, IgnoreNames, Word>>);
static_assert(std::ranges::forward_range<HashMapPart<Word, Word>> &&
              std::ranges::forward_range<const HashSetPart<Word>>);
static_assert(!std::assignable_from<
              decltype(std::declval<const HashMapPart<Word, Word>&>().begin()->value), Word>);
static_assert(!OperationOn<std::plus<>, Word, Word>);
static_assert(!std::constructible_from<Mailbox<Word>, Updates&, void (*)(std::string, Rank)>);
// Updates and handlers refer to a container by its address.
static_assert(!std::move_constructible<Array<Word>> && !std::move_constructible<ByteMailbox>);

}  // namespace
}  // namespace relay
