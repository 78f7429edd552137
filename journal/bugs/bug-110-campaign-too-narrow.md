# Bug 110: the campaign never draws what found the bugs

- **Found by** a model that compared the known bugs with the campaign.
- **Symptom.** 2,000 seeds passed with bugs 1 to 39 in place.
- **Cause.** Every map was dense, every delay short and every fault brief.
- **Fix.** Each seed keeps its scenario, and adds a sparse one: a ring or ridge line, hop delays up to 30 ms with
  jitter, wired delays up to 60 ms, restarts of the gateways' site, and archive nodes that stay down or full. The
  simulator gained `wired.delay_ms`. `tests/archive/capacity_campaign_test.cpp` draws quotas, holds and changes of
  placement. Before the pacer's fix, 9 of the first 100 sparse scenarios failed on jitter (bug 29). Seed 271 also caught
  a regression of the ingest fixes.
- **Test.** `Campaign.KeepsThePromises`.
- **Cost.** A seed takes about twice as long.
- **Added later.** `ArchiveMembershipCampaign` adds, retires and removes archive nodes under load, pauses, power losses and wipes.
  Every fourth seed of the fault campaign does so for the whole system. 150 seeds of each found nothing.
