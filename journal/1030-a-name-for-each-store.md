# Whose commit is in a folder? Only a name can say

**The problem.** Under `--checkpoint-dir`, a program's second `Checkpoints` got the folder `checkpoints-2`, and so on. A new job skips
finished work, and with it the making of some, so one sample got another's commit (bugs 808 and 911).

| Option | Why not, or why |
|---|---|
| Each folder notes after how many phases of the others it was made | This was the first fix. It needed a second note for stores that commit side by side, and a third for retries. It refused sound programs, and still missed a script that skips by itself. |
| Record how many were made, and demand that all are made at the start | A list of samples in another order has the same length. |
| Let the first job run, and refuse only the job that goes on | The user would learn that the directory is useless just when it is needed. And a job that dies between two samples leaves no trace of the second. |
| Record the command line | A job that goes on rightly has other arguments, such as more phases, and the script that skips has the same. |
| **A name, and at most one `Checkpoints` without** | It needs no guess. A program that could mix its samples fails the first time that it comes to a second. |

The rule is that a folder belongs to a name, and the directory itself to the empty name. All notes are gone.

The refusal of a second `Checkpoints` without a name leaves the empty folder `commit-in-doubt`. Otherwise the same command, run again, would skip the
first sample, and the second would then be its only one. The folder `checkpoints-2` of earlier releases is such a sign too. Their commits open
when each `Checkpoints` is given its folder as `directory`. A sign counts only while there is a commit to doubt.

**Who may take a folder over.** Each process notes which `Checkpoints` last restored in each folder of its job (`FolderUsers`). Another stands for it only if a retry
can have made it: the first was made by an attempt that failed, and the second after that failure. An abort ends all retries, and one made outside a `run_with_recovery` that used it has none: an independent check had
the sample after an aborted one get its commit. Any other is a rival. With a name, a rival is refused while
the first exists, since afterwards the name says that it is the same work. Without one, it is refused if the first had phases to run and a commit is there.

| Option | Why not |
|---|---|
| Any of an earlier generation is a retry's leftover | This was the first rule. A loss let twins through. |
| Refuse every second one without a name, as under `--checkpoint-dir` | A program may empty the directory between samples, or only read it twice. |
| Refuse only a commit that this job wrote | A job that was killed between two samples, and is started again, writes none for the first. |

Within a job, a newcomer must match the name as well as the number. To match by the name alone, every process would have to report all
names that the job has ever used, in each restore.

**Cost.** Programs with several `Checkpoints` under `--checkpoint-dir` must name them.

## Runs that can't be told apart

Each pair makes the same calls on the same bytes. In each, the first run must go on from the commit. See [bug 1030](bugs/1030-one-name-for-other-work.md).

| One run | The other |
|---|---|
| A job with one unnamed `Checkpoints` is started again. | It is started on another input, or its script skips to the next sample. |
| A newcomer's first `Checkpoints`, unnamed, is for the job's first stage. | A file has told it to skip that stage. |
| A retry makes its `Checkpoints` again, inside the retried function. | A variable tells it to skip to the next sample, which has the same name or none. |
| A named `Checkpoints` is destroyed, and a later stage opens it again. | Two samples have one name. |
| A job that has finished all its phases is started again, to add more or to read the result. | It is started on the next input, with the same directory. |
| A job is started again, and first fills its containers or values from a clock or a new seed, which the restore replaces. | It first fills them from another input. |
| A program's own operation is renamed, or compiled again with a change that keeps its meaning. | It now multiplies where it added. Its name may be the same, and its code differs in both. |
| An enum has gained a value at its end. | Two of its values have changed places. C++20 can't list them, and an integer's meaning can change as well. |

**Later.** [Entry 1700](1700-going-on-only-when-told.md) replaced these rules, and tells most of those runs apart.
