# Bug 267: Where the fence against a late lead does not hold

**How it shows.** As [bug 265](bug-265-late-lead-replaces-a-result.md), in a folder that may be written but not read. By reading,
it can also happen if every working process is named lost before the files have their hidden names, and spares take over.

**Cause.** Such a folder can't be listed, so the lost lead's hidden file is not found. In the second case, the barriers are
among lost processes only, and so prove nothing.

**Left to try.** Keep the hidden files in a readable folder with a fixed name beside the output. It needs rules for who may
write to that folder and who removes it. For the second case, the lead must ask a majority of the agents whether it is still a
member, for which there is no call. Refusing unreadable folders would end legal use.

**Test.** `known_bugs.267-late_lead_in_an_unreadable_folder`, expected to fail.
