# N1064: a history server went on giving slots that a restore had given up

- **Found by:** a model reviewer, by reading.
- **Showed:** until the network passed its old height, the server called itself current, and gave those slots' payments from its cache.
- **Cause:** it compared its newest slot with the archive only when there was a next one.
- **Fix:** it compares them at every poll. Unless they agree it is not current, and reads past its cache.
- **Test:** the end of `each_payment_comes_once_through_crashes_and_no_bad_object_passes_for_an_empty_one`.
