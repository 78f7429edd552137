# Bug 262: a large hold made the quota delete all earlier footage

- **Found by** a model that tested the archive in plain use.
- **Symptom.** With a quota of 32 MiB, a hold of 37 MB deleted all 9 MB from before it.
- **Cause.** Held bytes beyond half of the quota were exempt only once the deletion order had reached their files, and so after every older
  file was gone.
- **Fix.** Before the quota deletes a file, `HeldSizeMeter` estimates all held bytes from the index and the log. It keeps each file's
  result until the holds change.
- **What failed.** `KeepFutureFootageBeyondTheQuotaWithoutDisplacingAllOtherFootage` then kept 39 blocks, and requires over 40: the files
  end elsewhere, and the quota's headroom came out of the other footage's half. Once holds exceed the quota, there is no headroom now.
  Over 29 lengths of that test, 27 to 47 blocks remained before the fix, and 49 to 71 now.
- **Test.** `ArchiveHolds.DisplaceEarlierFootageFromHalfOfTheQuotaAtMost`.
- **Cost.** With a hold, the first deletion by quota after a boot or a change of the holds waits for one pass over the index, of 8 files
  per 10 ms. With holds of over half of the quota, a deletion can be 1 s late. The quota is exceeded by what arrives meanwhile.
