# Bug 105: a side agent sent the secret in each ticket

**Cause.** It used the ticket that `relay run` puts in the environment. The local channel is authenticated but
not encrypted.

**Fix.** That field is left empty, and the process keeps the secret from its invitation.

**Test.** `SideAgent.DoesNotSendTheSecret`.

**Cost.** A `RELAY_AGENT` of this version does not serve an older library.
