# N710: a chain node ignored a lowered `cache_mib`

- **Found by:** a model reviewer of availability.
- **Showed:** with 16 MiB, a node grew to 555 MiB, and its twin with a new disk to 269 MiB.
- **Cause:** fjall stores a keyspace's buffer size when it creates it, and ignores the option afterwards. Its limit for the whole database is never read in 3.1.13.
- **Fix:** after each batch, the node rotates any buffer that is over today's budget. New keyspaces get fjall's own limit, which is the budget's largest.
- **Test:** `write_buffers_follow_the_budget_that_the_store_is_opened_with`.
- **Cost and limits:** it uses two calls that fjall leaves out of its manual, so its version stays pinned. An older store's buffers cannot grow past their first size.
