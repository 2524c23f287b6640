# N1315: two publishers listed all exports at each slot on R2 and GCS

- **Found by:** a model tester of outside services.
- **Cause:** those take one write a second to a name. The slower publisher's retries all fell within that second, and a failed write starts a search for gaps.
- **Fix:** a write that may pass is tried twice more, 1.1 s apart.
- **Test:** only the finder's case.
