# Bug 98: an elastic conveyor accepted a large item that it could not send

**Found by** an outside check against the promises, at commit 149963b.

**How it showed.** Under `RELAY_WHEN_QUIET`, a push after `relay_advance(true)` with nothing pulled is misuse. A large item was accepted instead. Then `relay_advance` returned
`RELAY_ERROR_MISUSE`, the item was not delivered, and the epoch did not fail.

**Cause.** The rule was checked by the push of a cell, and a large item is accepted while it still asks for room.

**Fix.** The elastic conveyor checks the rule itself, before it takes an item.

**Test.** `c.relay.a_large_push_after_coming_to_rest_is_misuse`.

**Cost.** One test in each elastic push, and a store in each pull.

**Attempt to break it.** Random quiet epochs with small and large items and `unpull`, on 1 to 4 processes, met no false misuse and lost nothing.
