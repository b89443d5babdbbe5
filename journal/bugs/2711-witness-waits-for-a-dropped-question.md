# Bug 2711: a witness slice waited for ever for the answer to a question that was dropped

**Found by** a model that tested the clients.

**How it showed.** Slices asked another rank through a mailbox, and served until the answer came. After one kill rank 0 hung, and so did every job that resumed.

**Cause.** The witness dropped the items of mailboxes too.

**Fix.** They pass, and the job then restores once more, as it does for thread handles. To keep no witness from a slice that serves would have taken the check from every long slice.

A slice with a `Combiner` also failed its witness after each loss, since what a combiner lets go depends on earlier slices. Combiners now let go before and at the end of that slice.

**Test.** `state.halves.Witness`, `test_so_do_slices_that_wait_for_an_answer_or_have_a_combiner`. **Cost:** a second restore after a loss, for slices that send to mailboxes.
