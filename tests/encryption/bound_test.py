"""The memory bound (P9) counts what TLS holds."""

import unittest

import memory_test
from subject import new_key


class Encrypted(memory_test.Memory):
    def check(self, processes, nodes, limit_bytes, **environment):
        super().check(processes, nodes, limit_bytes, RELAY_KEY_FILE=str(new_key(self)),
                      RELAY_PACKING="off", **environment)

    def test_where_tls_has_most_of_the_bound(self):
        self.check(12, 12, 3 << 20, RELAY_MEMORY_BYTES=str(3 << 20), RELAY_HOPS="1")


if __name__ == "__main__":
    unittest.main()
