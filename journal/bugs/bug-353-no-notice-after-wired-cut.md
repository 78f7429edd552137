# Bug 353: after a wired cut, viewers at the other gateway got neither video nor a stall notice

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** After 6 of 22 cuts of about 2 s, a viewer got a few late frames, and then nothing until the next keyframe, 6 s later.
- **Cause.** The camera's gateway skipped to the next keyframe for its peer, while its verdict stayed live.
- **Fix and test.** Those of [bug 351](bug-351-withheld-video-has-no-notice.md). In 24 cuts, the script's longest wait for media or a notice was 1.6 s.
