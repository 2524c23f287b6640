# N220: a restarted gateway did not announce the resend of a dropped transaction

**Found by.** A model fixer of the gateway, by reading. The exchange's test then showed it.

**How it showed.** An exchange subscribed to `flotilla_revisions` on a restarted gateway, and learned there that 200 deposits were dropped. They were sent again and became final, and the feed said nothing.

**Cause.** A resend's entry counts no revision, so only a gateway that had seen the drop knew it from a new transaction.

**Fix.** A gateway also remembers each drop that it shows in a status. A client must ask for those anyway once it has subscribed again, since it missed what happened meanwhile.
The status is looked up once more after that, in case the resend ran in between. Asking chain nodes about every new transaction would cost a lookup each.

**Test.** `exchange.test.mjs` now ends with a batch that is dropped, a gateway's restart and the resend. It failed before the fix. Also `a_drop_that_the_ledger_was_only_told_of_has_its_return_reported`.

**Cost.** The first status of such a drop takes two lookups.
