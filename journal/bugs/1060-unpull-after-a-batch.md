# Bug 1060: `unpull()` after a pull of many put back one item

Found by an independent reading of the conveyor. The documents forbid the call, but it was accepted, and put back the batch's last item. A caller who believed that it had put back
the batch lost the rest. The engine knew only that something had been pulled. A pull of many now marks its end, and `unpull()` there is misuse, in C too. That costs one store a batch.

The test is `Misuse.UnpullAfterAPullOfMany`.
