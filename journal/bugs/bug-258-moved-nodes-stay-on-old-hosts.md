# Bug 258: a node with a new address kept running on its old host

- **Found by** a model that tested the operator's procedures.
- **Symptom.** Three archive nodes were moved one at a time, behind a healthy status. The old hosts kept recording, and
  once they were off, the archive had 0 of 5 s.
- **Cause.** `provision` wrote an action for the new host only, and a reload kept the connections to the old address.
- **Fix.** The pending file names the old host too. The loop removes the node there first, unless the new host is
  unreachable or already has the node's directory, as a renumbered host does. A reload redials a peer whose address has
  changed.
- **Tests.** Three cases in `test_apply_loop.py`, and `TcpNetworkTest.LeavesAPeersOldAddressWhenItChanges`.
- **Cost.** A saved copy of the loop must be replaced; until then `provision` only warns. If the old host is gone, the
  operator must edit the file.
- **Unconfirmed starts.** If the loop had started a node but not confirmed that, as after a lost reply or a `provision` meanwhile, a move
  left it running there. The loop now appends the host to the pending file before it starts the node, and the last host in the file is the
  old one. `test_stops_a_moved_node_whose_start_was_never_confirmed` and `test_stops_a_node_that_moves_during_its_installation` failed without this.
- **Rejected.** Trying the removal at every earlier address. A default or mistyped one may be a host of another installation, with a
  node of the same name. So whoever applies an action by hand must delete its file, as the manual says.
