# 480: an armhf relay takes no files or releases after January 2038

- **Found by** running the armhf relay in a virtual machine whose clock was set to 2040. It started, and logged "the node takes no files
  or releases from the gateways: cannot use directory …/management: Value too large for defined data type". Forwarding was not checked.
- **Cause.** Ridgeline's own code has a 64-bit `time_t`, but Debian 12's libstdc++ for armhf has not, so `std::filesystem` cannot `stat()`
  a file with a later date.
- **Open.** Debian 13 has a 64-bit `time_t` on armhf, so building there should fix it. Calling `stat()` directly would take edits in four files of the relay, and any later use of `std::filesystem` would undo it.
- **No test.** It needs the armhf build and a later clock or file date.
