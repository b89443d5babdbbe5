"""A process whose elastic conveyor is refused memory is lost, and the others go on."""

import programs

ended = programs.run([*programs.launcher(4, 2), programs.program("convey-victim"),
                      "is_refused_memory"])
assert ended.stdout.split() == ["finished"] * 3, ended
