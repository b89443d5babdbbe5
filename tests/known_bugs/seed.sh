#!/bin/bash
# seed.sh RULE SIMULATOR ARGUMENTS...: a run of the simulator that breaks that rule.
if printed=$("${@:2}" 2>&1); then
  [[ $* == *--runs* ]] || { echo "ok: the run broke no rule"; exit 0; }
  echo "None of the runs broke a rule. If the bug is mended, its case should go."
  exit 99
fi
echo "$printed"
grep -q "^  $1: " <<<"$printed" && { echo "BUG: the run broke the rule $1"; exit 1; }
echo "The seed breaks another rule than $1, so it shows another bug."
exit 99
