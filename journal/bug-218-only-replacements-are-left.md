# Bug 218: a majority of nothing but waiting replacements could not go on

**How it showed.** On three hosts with `--restart`, one rank crashed. All ranks of two hosts crashed after the list, and were restarted. The third host's launcher died as the next generation began.
The four replacements got `NotAdmitted`, and the job ended with an error. At 65b7d43 they finished from the directory.

**Cause.** The fix of [bug 186](bug-186-second-crash-in-no-list.md) keeps replacements waiting through the interim. Their nodes vote there, but only a member could ask for the next regroup, and a succession had to keep a member.

**Fixed.** Once no member of an interim is left, an agent whose replacements it keeps waiting asks for the regroup itself, and the succession may then have only newcomers. That takes a quorum, whatever `allow_minority` says.
They are still turned away if their agent is named, or if a member left on purpose, since the job may be meant to end. No message has changed.

**Tests.** `LateLosses.test_a_majority_of_nothing_but_waiting_replacements_goes_on` in `launcher.test_recovery` fails without the fix. The two after it show who is still turned away. The case that first showed it finished in 3 runs of 3.

**Cost.** A generation may now have nobody with a previous rank. By reading, its state then comes from the directory, or is reported as gone, as when all that had state are lost. That regroup waits for no further replacements.
