# 118: an edited bearing was applied to a camera's earlier footage

**Found by** a model that tested the operator's tools.

**Symptom.** After a fixed camera was turned from 90° to 200° and provisioned, Locate gave 200° for earlier pictures.

**Cause.** The console used the current site for any picture without a pose, and nothing recorded the change.

**Fix.** `provision` records when a camera's position changes by over about 10 m, or a fixed camera's bearing or field of
view changes. `/sites` gives it as `realigned_at`, and the console refuses a bearing in earlier footage.

**Failed on the way.** The tester's script still got 200°: it clicks before the first picture is decoded, and a picture
without a time passed for a live one. That click is now refused too, also in the script's control. A copy that waits 2 s
before it clicks got a refusal, and 90° in the control.

**Rejected.** Keeping the earlier values: an edit may correct a typing error, and nobody records when the camera was
turned, so either value could be the wrong one.

**Tests.** `ProvisionTest.RecordsWhenACameraWasTurnedOrMoved`, and "refuses a bearing in footage from before a camera was
realigned" in the browser suite.

**Cost.** An optional key, `realigned_unix_s`, in the registry and the gateways' sites. Changes made under 0.5.0 are unknown.
