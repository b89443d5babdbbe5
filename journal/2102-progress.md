# Progress is what each process knows, summed up by whoever asks

**The problem.** `relay status` showed rates and queues, but not how far a long phase had got, nor how much a loss would cost.

**The design.** A `State` notes its commits and slices on a board in its process, which the control thread reads when it is asked. Nothing is sent for it.
The share that is done is what all had finished at the last stop, and what each has made since. The estimate assumes that the rest goes as fast as this attempt has, with its commits so far. It leaves out the last commit.

`relay run` asks only its own host's processes, once a second, and takes the others to be as far. To ask all would make 4,096 calls a second, from every launcher that has a terminal.

| Where the line could go | What speaks against it |
|---|---|
| Redrawn with a carriage return | Ranks write straight to the terminal, so their lines would end in the remains of it. |
| The ranks' output through the launcher | They would no longer see a terminal, and the agent's thread would carry their output. |
| A new line now and then | It buries the output. |
| The last row, with the rest scrolling above it | A launcher that gets SIGKILL leaves the row reserved, until `reset` or the next job. This was chosen. |

It is not shown if the standard output is a pipe, since a pager may have the screen.

**Tests.** `launcher.test_progress`.
