# N506: two empty disks of three served once the builders had been replaced

**Found by** a model tester of the log. Up to 150 receipts vanished, with no vouch and no reorg.

**Cause.** When most voters' disks are empty, the log serves only if every builder has kept running and has seen nothing more. It took the config's builders, less the retired ones. None was left, so none was missing. The check was also skipped while nobody held the epoch, as after a dropped record.

**Fix.** The [roster](../roster.md) names the builders only if the log shows no change to them: none is retired, and the epoch's holder is among them. Otherwise the log waits for the disks or a vouch. The check applies to any log that has served.

**Test.** `emptied_voters_wait_though_every_builder_that_they_know_was_removed`.

**Cost.** Voters whose config lists a removed builder no longer recover by themselves from losing most of their disks.

**Still open.** The log does not know of a builder that was added beside the first ones and has not led, as far as the surviving disk shows. Its frames can be missed if it then led and restarted, while all the first builders kept running and no running node saw those frames. That needs the roster in the log.
