# Bug 334: a pin from 0.5.0 was never stored

- **Found by** a model that tested the operator's tools.
- **Symptom.** After the upgrade, a joint restart of the camera node and both gateways dropped the pin.
- **Cause.** Only a request to pin wrote a record.
- **Fix.** A gateway stores every pin that it knows, also those that a peer or the camera has reported.
- **Test.** `PersistentStateTest.PinThatOnlyTheCameraRecalledSurvivesARestart`, which failed without the fix. The script passed.
