# Bug 145: a test's forged exit was sometimes overtaken

**Found by** the test `hostile.Forging`, which failed under the sanitizers.

**How it showed.** `hostile.Forging` waited in vain for a job to fail, under both sanitizers on a busy machine.

**Cause.** The test was wrong. It poses as an agent, with the key, and then closes. Its call displaces the real agent's, which calls again at once. If that came before the close, nothing had exited.
With 50 ms between the message and the close, the test fails at 149963b too.

**Fix.** The message waits to leave in one packet with the close. With the same 50 ms it then passes. No assertion or limit has changed.

**Review.** Someone else found the old test wrong and the new one as strict: it still fails if a message with the right key is put among the forgeries.
