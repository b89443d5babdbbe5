# Bug 70: forged packets name a healthy node, or keep a dead one alive (open)

**How it shows.** One forged FIN on a connection between agents has a healthy node named. Forged acknowledgements keep a dead host from being named.

**Cause.** The detector believes a close and an acknowledgement, and neither is signed.

**No fix has been tried.** A close could be believed only once a fresh call is refused. Acknowledgements need the kernel's signatures, `TCP_MD5SIG_EXT`, as bug 69 does.

**Test.** `known_bugs.70-forged_close`, which is expected to fail. The forged acknowledgements have no case.
