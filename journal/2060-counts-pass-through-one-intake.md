# Counts pass through one intake

## The problem

Making and reading [runs](1830-counts-in-runs.md) was a third of Relay's time [on real machines](1941-where-the-time-goes.md). Where runs had been given up, each count still passed two gates.

## The decision

Every key that gets 1 goes into the intake, and leaves it with 250 others: into the bins, or straight into the conveyor's windows. A run is sorted by a network of vectors.
