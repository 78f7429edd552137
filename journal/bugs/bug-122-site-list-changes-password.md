# Bug 122: a site list's password is changed, and a rate refused

- **Found by** a model that tested the operator's tools.
- **Symptom.** A quoted password lost its outer spaces. A rate of 7.225 was refused with the advice to write 7.225, even
  as a JSON number.
- **Cause.** Every field was trimmed, and the test for a thousands separator ignored the value's type.
- **Fix.** A password is taken as the parser gives it. JSON numbers are never ambiguous, and the advice for text is
  7.2250.
- **Test.** `ProvisionTest.KeepsTheSpacesOfAQuotedPassword` and `ARateWithThreeDecimalsCanBeWritten`.
- **Cost.** A quoted password with a stray outer space now keeps it.
