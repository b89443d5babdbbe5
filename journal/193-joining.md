# How does a new host find a running job? At any agent's port

**The problem.** Only node rank 0's rendezvous let a launcher in, only to its old ranks, and only at a regroup that some loss had caused.

| The way in | Why not, or why |
|---|---|
| Every launcher listens on the rendezvous's port | That takes a port that nobody gave it, such as that of another job's rendezvous. |
| A new listener on every host | One more port to open and to count in `--port-range`. |
| **The agent's own port** | It is open already. A caller that asks for the rendezvous proves the job's secret, and any other the run's. `relay status` shows it, and `--join-port` fixes it. |

| Launch ranks | Why not, or why |
|---|---|
| The next free ones | Two members could give out the same, unless they ran a ballot first. |
| At random | They would be huge, or collide. |
| **From `--node-rank`** | A pure function of the layout, which every launcher has. It limits a new host to the largest `-n` of the launch. |

From there on a joiner is an outsider with applicants, as a restarted launcher is. Ranks from `first_added_rank` on always have a seat, and don't use up those of spares.
It has no vote until it is admitted, which is [after the next commit](191-not-standing-idle.md), and answers for no key until the restore. No join has been timed.

**Left.** A second launcher with a node rank that is in use only waits. A newcomer that becomes rank 0 with an exact copy of the directory ends the job, which loses no commit.
A job of one launcher has no secret, and so can't be joined.
