# N1856: a test shifted the slot numbers of a page that it had yet to reload

- **Found by:** repeated runs of `page.test.mjs` on overloaded cores.
- **Cause:** the test's. It subtracts 123,456,000 from each slot that the status page asks for. If the first page polled before the reload, the number was negative, and the test threw.
- **Fix:** it leaves that page first. Its assertion is the same.
