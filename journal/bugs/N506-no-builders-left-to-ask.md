# N506: two empty disks of three served once the builders had been replaced

**Found by** a model tester of the log. Up to 150 receipts vanished, with no vouch and no reorg.

**Cause.** When most voters' disks are empty, the log serves only if every builder has kept running and has seen nothing more. It took the config's builders, less the retired ones. None was left, so none was missing. The check was also skipped while nobody held the epoch, as after a dropped record.

**Fix.** The voters wait for every builder on the log's [roster](../roster.md), and for any other that some node has heard of. Until the log has recorded a roster, a retired builder shows that the list may be short, and they wait for the disks or a vouch. The check applies to any log that has served.

A first fix had only the config's list. It missed a builder that was added beside the first ones, and that had not led as far as the surviving disk showed.

**Test.** `emptied_voters_wait_though_every_builder_that_they_know_was_removed` and `emptied_voters_wait_for_an_added_builder_that_has_never_led`.

**Cost:** availability. When most voters' disks are empty, one builder that is down or has restarted keeps the log waiting for the disks or a vouch. It also has [the roster's](../roster.md#cost). Not timed.
