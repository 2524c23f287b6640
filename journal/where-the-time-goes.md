# Where the time goes

## The question

At the full size, what do the machines do while a send waits, and how far is each phase from its limit? [The last run](full-size-with-shares.md) blamed its p99 on gateways' hosts, and did not show it. At what rate does this size stop, and in which role? No smaller cluster holds 64 chains of 50 GB.
