# N55: one slow resender left others' sends with no outcome

**Found by.** A model tester of the gateway.

**How it showed.** On a sending gateway, others' resends got code 4 while four sockets did not read their receipts.

**Cause.** A backlogged socket's sends are not polled, and they held the 2,048 turns for lookups.

**Fix.** A send's lookup is a task of its own, and a connection has at most 512. What it finds is counted until the send takes it.

**Test.** `methods/receipts.rs`: `a_search_gives_back_what_it_shares_…`.

**Cost.** A task for each resend that is looked up.
