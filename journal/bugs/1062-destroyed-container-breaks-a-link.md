# Bug 1062: a container that only some processes destroyed gave `broken_link`

Found by the comparison of the documents with each other: containers that differ are promised `misuse`. The others saw its closed links before the next phase could compare the containers.

Its conveyor now stays until a phase has been done, among the at most four that are kept from between two phases. That costs their memory for one more phase. If more go at once, or the whole `Updates`, the reason can still be `broken_link`.
To call every closed link misuse would end a job in which one process is only unwinding on its way to a regroup.

The test is `DifferingContainers.AfterOneProcessHasDestroyedOneNobodyIsDone`.
