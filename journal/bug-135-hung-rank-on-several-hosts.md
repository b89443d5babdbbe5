# Bug 135: on several hosts, a hung rank holds its launcher if something else failed the job first

**Open.** `known_bugs.135-hung_rank_holds_its_launcher` shows it.

**Cause.** The pause limit names a process lost only while another waits for it. If the others give up on an abort or
a crash first, the hung one stays a member, and its launcher takes the job to be running.

**The try.** On one host the launcher now sees that the others have given up, and ends it (bug 40). On several it
would have to know that no member is left on any other, and `AgentCore::has_members_left` counts the hung one. To end it
without knowing could take a vote from survivors that are about to regroup.
