# Bug 69: the apply loop deletes an action that it did not apply

- **Found by** a model that tested provisioning and operations.
- **Symptom.** A token revoked while the loop waited for a gateway stayed valid there, and was no longer listed.
- **Cause.** The loop deleted the pending file by name.
- **Fix.** Every change replaces the pending file, even with equal text. The loop keeps the file open, and deletes it
  only if the name still refers to it. `provision` locks `pending/` for its run, and the loop takes that lock before it
  copies and when it deletes. The loop also brackets IPv6 hosts for `rsync`, and compares by checksum, since a key file
  can change twice in a second at equal size.
- **Test.** `tests/deployment/test_apply_loop.py` runs the loop from the manual.
- **Cost.** Operators must replace a saved copy of the old loop.
- **Rejected.** One lock around the whole loop: it would block a revocation for the hours that 2,400 nodes take.
