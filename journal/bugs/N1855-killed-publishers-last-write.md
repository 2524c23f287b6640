# N1855: a test listed exports while a killed publisher's write could still land

- **Found by:** reading `a_publisher_deletes_no_export_that_it_cannot_read`. It was never seen to fail.
- **Cause:** the test's. The S3 server finishes a write that it has been given, so the listing could lack the newest export, and the test would blame the next publisher for that.
- **Fix:** it lists them once more slots are final. So the next publisher also always has slots that it must not yet store.
