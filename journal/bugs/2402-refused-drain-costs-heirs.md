# Bug 2402: a drain that is refused kills the hosts that were to stay

**Found by** a model that tested leads from a reading of the code.

**How it showed.** An heir's commit had grown from 105 to 288 MB after `could not drain`, and it had no room for its own array.

**Cause.** An heir kept what came in a try that another's refusal cut short. The try that refused also gave everything to the few that had room.

**Fix.** A try that fails without a loss is undone, and nothing is freed before all its repairs are done. A refusal moves nothing if the leavers can stay. Each try now sends its blocks anew. After the fifth, hosts give up one by one, so a last try may still move the share of one host that then stays.

**Test.** `state.drains.NoRoom`.
