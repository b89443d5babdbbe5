# Bug 1092: `relay report` counted each restart of a launcher as a node

**Found by** an independent check of the operator's tools.

**How it showed.** A job of three hosts, one of which came back, was shown with four nodes.

**Cause.** Nodes were told apart by their keys, which each launcher draws anew.

**Fix.** A new key whose launch rank was last held on the same host gets that node's number.

**Cost.** None.

**Test.** `test_the_report_counts_a_host_that_came_back_once` in `launcher.test_shortage`.
