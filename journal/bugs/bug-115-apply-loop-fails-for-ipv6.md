# Bug 115: the apply loop reaches no IPv6 host

- **Found by** a model that tested the operator's tools.
- **Symptom.** 0 of 5 nodes were installed.
- **Cause.** `rsync` needs brackets around an IPv6 address.
- **Fix.** The loop brackets every host. The package depends on `rsync`, which the loop needs on each node.
- **Test.** `test_confirms_only_the_actions_that_succeed` in `tests/deployment/test_apply_loop.py`.
- **Cost.** None.
