# 477: a broken release reverts the files of the nodes behind its canary

- **Found** on the chain of `tests/management/fleet_test.cpp`, with a broken `roll_out` of 0.1 MiB at 1 s and `rotate_mesh_key` at 6.8 or 7 s.
- **Cause.** A node whose only route crosses the canary has files on trial, and gets no call for `revert_timeout_s`. The leader reports it as reverted, and the next `apply` retries it.
- **Open.** A timeout that another node's trial explains could earn the files a second trial.
