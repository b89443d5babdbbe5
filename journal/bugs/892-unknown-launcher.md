# Bug 892: under an unknown launcher each rank was a job of one

**Found by** an independent review of the faults that the journal had left open.

**How it showed.** With `RANK` and `WORLD_SIZE`, as torchrun and Kubeflow set them, or with only `PMI_ID`, each process was rank 0
of 1 and exited with 0.

**Cause.** No known launcher was taken to mean no launcher.

**Fix.** Before it makes a job of one, also inside a known launcher's only task, a process looks for those variables and for
Horovod's and POE's, and refuses. So does `relay run` without `--nodes`.

**What is left.** Behind `env -i` a rank has no variable to go by. Its ancestors are those of a helper that a rank starts with a
clean environment, and which is meant to be a job of one.

**Cost.** Independent tasks under such a launcher need `RELAY_LAUNCHER=none`.

**Test.** `Launch.ARankOfAnUnknownLauncherIsNoJobOfOneUnlessTheUserSaysSo`.
