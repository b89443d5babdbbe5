#!/bin/bash
# seed.sh RULE SIMULATOR ARGUMENTS...: a run of the simulator that breaks that rule.
printed=$("${@:2}" 2>&1) && { echo "ok: the run broke no rule"; exit 0; }
echo "$printed"
grep -q "^  $1: " <<<"$printed" && { echo "BUG: the run broke the rule $1"; exit 1; }
echo "The seed breaks another rule than $1, so it shows another bug."
exit 99
