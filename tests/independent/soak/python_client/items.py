"""The items of one epoch. Their bytes follow from the epoch, sender, target and position, so the
target can tell one that is altered, repeated, early or stale, even in a failed epoch."""

import numpy as np

DTYPES = [np.dtype(kind) for kind in (
    np.uint8, np.int32, np.float64, [("key", np.uint64), ("count", np.int64)],
    [("source", np.uint64), ("weight", np.float32)], "S13", [("row", np.uint16, 150)])]
REACH = 64  # How far ahead a wrong item is looked for, to tell P2 from P1.


def mix(first, second):
    """Hashes two arrays of numbers."""
    multiplier = np.uint64(0xd6e8feb86659fd93)
    value = np.array(first, np.uint64, ndmin=1) * multiplier + np.asarray(second).astype(np.uint64)
    value = (value ^ (value >> np.uint64(32))) * multiplier
    return value ^ (value >> np.uint64(29))


def positions_of(peers, counts):
    """Each item's place in its peer's stream, of which counts[peer] have gone before."""
    order = np.argsort(peers, kind="stable")
    ordered = peers[order]
    positions = np.empty(len(peers), np.int64)
    positions[order] = counts[ordered] + np.arange(len(peers)) - np.searchsorted(ordered, ordered)
    return positions


class Items:
    def __init__(self, key, dtype, job, diary, where):
        self.key, self.dtype, self.diary, self.where = key, dtype, diary, where
        self.rank, self.size = job.rank, job.size
        self.pulled = np.zeros(job.size, np.int64)  # By sender.

    def count(self, peers):
        return np.bincount(peers, minlength=self.size)

    def rows(self, senders, targets, positions):
        """One row of bytes for each item."""
        pairs = np.asarray(senders, np.int64) * self.size + targets
        odd_numbers = np.arange(1, 2 * (self.dtype.itemsize // 8 + 1), 2, dtype=np.uint64)
        words = np.outer(mix(mix(self.key, pairs), positions), odd_numbers)
        if self.key % 2:  # Half of the bytes are zero, for packing to leave out.
            words &= np.uint64(0xffffffff)
        return np.ascontiguousarray(words.view(np.uint8)[:, :self.dtype.itemsize])

    def at(self, targets, positions):
        return self.rows(self.rank, targets, positions).reshape(-1).view(self.dtype)

    def next_for(self, targets, accepted):
        return self.at(targets, positions_of(targets, accepted))

    def receive(self, items, senders):
        self.diary.expect(items.dtype == self.dtype, "items keep their dtype")
        if len(senders) == 0:
            return
        got = items.view(np.uint8).reshape(len(senders), -1)
        positions = positions_of(senders, self.pulled)
        self.pulled += self.count(senders)
        wrong = np.flatnonzero((got != self.rows(senders, self.rank, positions)).any(axis=1))
        if len(wrong):
            self.complain(got[wrong[0]], senders[wrong[0]], positions[wrong[0]])

    def complain(self, row, sender, position):
        where = f"{self.where}: item {position} from rank {sender}"
        later = self.rows(sender, self.rank, position + np.arange(1, REACH))
        if (later == row).all(axis=1).any():
            self.diary.complain("P2", f"{where} was overtaken")
        else:
            self.diary.complain("P1", f"{where} is altered, repeated or stale")
