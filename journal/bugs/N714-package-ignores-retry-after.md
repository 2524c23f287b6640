# N714: the package ignored `Retry-After`

- **Found by:** a model, by reading.
- **Showed:** after a proxy's 429 or 503, it asked again within 25 ms, and a read gave up after three tries.
- **Cause:** it turns viem's retries off, and those are what obey that header.
- **Fix:** sends and reads wait for it, in seconds or as a date. Each of a fallback's gateways has its own next time, so one's long wait holds up no other's send.
- **Test:** "sends and reads wait for Retry-After, which holds up no other gateway", which failed without it.
- **Cost:** none.
