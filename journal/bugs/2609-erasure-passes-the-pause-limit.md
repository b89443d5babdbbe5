# Bug 2609: the pause limit drops an owner of many lists

**Found by** a model that tested the containers.

**How it shows.** The pause limit drops a healthy process while Relay unpacks tens of millions of its lists for an erasure, or answers a gather with a list that long.
With a limit of 1 s, one `erase` among 25 million packed lists has their owner dropped inside `finish()`. 08f545a7 passed the erasure.

**Cause.** `ListTable::unpack_runs` and the loop in `AnswerSheet::reply` never raised the `WorkFlag`.

**Fix.** [One rule](../2780-whose-code-is-running.md) spares all of Relay's own code, and no loop gives signs any more.

**Test.** `fault.own_work`.

**Cost.** See that entry.
