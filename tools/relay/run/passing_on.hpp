// A host whose processes have all ended may hold accounts that a later writer of the statistics, on
// another host, would lack. Its launcher sends them there.
#pragma once

#include <future>
#include <vector>

#include "insight/account_store.hpp"
#include "link/secret.hpp"

namespace relay::tool {

/// Sends the store's accounts to the first of `members` that takes them, one call at a time and for
/// a few seconds at most. It does so on a thread, since the job may need the agent meanwhile. The
/// result waits for that as it is destroyed, and the store must outlast it. Trouble is ignored.
/// A host that has had no writer and has taken no account sends nothing: its own have gone to one.
[[nodiscard]] std::future<void> pass_on_accounts(const insight::AccountStore& store,
                                                 const Secret& secret, std::vector<Member> members,
                                                 bool has_had_writer);

}  // namespace relay::tool
