# One path sorts arrivals and applies them in the cache, for any operation

## The problem

Only additions of 1 and appends waited in [the log](142-counts-wait-for-their-segment.md). Any other update of a large hash map missed the cache.

## The design

A record is a key and an argument, or a bare key for an addition of 1. `BulkApply` finds a block's slots with vector instructions, inserts the keys that are left over, and calls the operation.
Each key's updates keep their order. An operation of the program's waits only if the program asks.
