# Bug 111: the documents contradict each other or the product

- **Found by** a model that listed the manual's promises.
- **Symptom.** 28 pairs of statements disagreed.
- **Fix.** The product changed for D4 (bug 46), D8 to D10 (20, 21, 24), D11 (34, 108), D21 (18), D22 (91), D24 (96) and
  D26 (73). The inexact page was corrected for D2, D3, D5 to D7, D12 to D20, D23, D25, D27 and D28. For D1, each
  remaining wrong answer is now among the README's known issues, to which the promises refer.
- **Test.** None: the fixes of the product have their own.
- **Cost.** None.
