#include "insight/account_store.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "link/checksum.hpp"
#include "link/wire.hpp"
#include "os/mapping.hpp"
#include "os/signals.hpp"

namespace relay::insight {
namespace {

constexpr std::uint64_t record_mark = 0xACC0'0917'5A7E'D14B;

struct Header {
  std::uint64_t mark = record_mark;
  std::uint64_t bytes = 0;
  std::uint64_t sum = 0;
};

/// The body of the record that `rest` begins with, if it does.
std::optional<std::span<const std::byte>> first_record(std::span<const std::byte> rest) {
  Header header;
  if (rest.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, rest.data(), sizeof header);
  rest = rest.subspan(sizeof header);
  if (header.mark != record_mark || header.bytes > rest.size()) return std::nullopt;
  rest = rest.first(header.bytes);
  if (checksum(rest, record_mark) != header.sum) return std::nullopt;
  return rest;
}

}  // namespace

AccountStore AccountStore::create() {
  os::Descriptor memory{::memfd_create("relay-accounts", MFD_CLOEXEC)};
  if (!memory || ::fcntl(memory.number(), F_SETFL, O_APPEND) != 0) return {};
  return AccountStore{std::move(memory)};
}

void AccountStore::keep(const Account& account) const {
  if (!memory_) return;
  const wire::Bytes body = wire::encode(account);
  const Header header{.bytes = body.size(), .sum = checksum(body, record_mark)};
  wire::Bytes record(sizeof header + body.size());
  std::memcpy(record.data(), &header, sizeof header);
  std::memcpy(record.data() + sizeof header, body.data(), body.size());

  const os::BlockedSignals blocked;
  if (::write(memory_.number(), record.data(), record.size()) >= 0 || errno != EFBIG) return;
  // It has reached `ulimit -f`, and the signal for that would end the program.
  sigset_t too_large;
  ::sigemptyset(&too_large);
  ::sigaddset(&too_large, SIGXFSZ);
  const timespec at_once{};
  ::sigtimedwait(&too_large, nullptr, &at_once);
}

void AccountStore::add_to(Summary& summary) const {
  if (!memory_ || summary.reported() == summary.rows().size()) return;
  os::Mapping mapping;
  try {
    mapping = os::Mapping::shared(memory_);
  } catch (const Error&) {
    // So it is if it is empty.
    return;
  }
  for (std::span<const std::byte> rest = mapping.bytes(); !rest.empty();) {
    const auto body = first_record(rest);
    if (const auto account = body ? wire::decode<Account>(*body) : std::nullopt)
      summary.add(*account);
    rest = rest.subspan(body ? sizeof(Header) + body->size() : 1);
  }
}

}  // namespace relay::insight
