# Bug 189: a second change during a retirement could hide footage

- **Found by** a model that reviewed the archive's fixes, as a lead. A variant of bug 120, confirmed from the placement alone.
- **Cause.** While a node retires, a hashed camera's blocks go to replacements. `provision` did not check that a further retirement
  or addition leaves enough of those among the nodes that reads ask.
- **Fix.** It does, and otherwise asks to finish the running retirement first.
- **Also** bug 215, which a tester showed with added rows.
- **Test.** `ProvisionTest.RefusesToHideFootageThatWasSavedDuringARetirement`.
- **Variant**, found by a model that wrote none of the fix, with `provision` alone: the refused retirement of two replacements was accepted
  in two runs. With hashed cameras, a later run now retires no further node while three are retiring.
