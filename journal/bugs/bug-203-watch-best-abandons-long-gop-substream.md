# Bug 203: on a slow line, `watch` never reached a substream with a long GOP

- **Found by** a model that checked a record of clients' requests. A regression from the fix of bug 142.
- **Symptom.** With a substream GOP of 10 s, none of 5 clients showed it within 30 s.
- **Cause.** The fallback ended after 5 s without the substream, before its first keyframe.
- **Fix.** The substream has 15 s to start or resume. After that it stays requested beside the main stream, and replaces it when
  it arrives.
- **Rejected.** Always requesting it beside the main stream first: no client showed it within 30 s.
  With 15 s only for the start, 4 of 5 lost it again after one dropped block.
- **Test.** `OverloadPolicyTest.WaitsForALongGopOfAKnownSubstreamAndUsesAnUnknownOneOnceItArrives`, which needs the new
  constructor. Only the script checks the command.
- **Cost.** A substream that dies costs 15 s of the main stream rather than 5 s.
