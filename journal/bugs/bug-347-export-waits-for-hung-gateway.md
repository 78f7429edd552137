# Bug 347: an export waited over a minute for a hung gateway

- **Found by** a model that tested the console. 0.7.0 has it too.
- **Symptom.** The picture was live again through the other gateway, but the export failed only after 66 s.
- **Cause.** An export's requests ignored a failover.
- **Fix.** Until its file's first byte, a failover starts the export again at the next gateway.
- **Tests.** "continues an export at the next gateway" in `playback.test.ts`, for the manifest and the file. Both failed without the fix. The script passes.
- **Cost.** A failback also restarts the manifest's read. A gateway that hangs in the middle of a file is still reported after 60 s.
