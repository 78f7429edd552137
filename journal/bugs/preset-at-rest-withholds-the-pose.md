# A preset without a turn withholds the pose

- **Found by** the console's test of presets, which zoomed in and then recalled Home.
- **Symptom.** If a camera has not panned since its node started, and a recalled preset needs no pan, its pose stays unknown until it pans.
- **Cause.** `PositionVerifier` cannot tell that from a camera that always reports pan 0, and withholds the pose rather than give a wrong one.
- **Open.** The test now pans first. ONVIF's `GetPresets` can give each preset's position, which would settle most cases; so would a small
  test move at the node's start.
