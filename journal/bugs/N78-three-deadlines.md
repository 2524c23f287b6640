# N78: a send that had its hash got three deadlines

**Found by.** A model reviewer of the design. With the shards paused, such a send was refused after over 9 s, and a sync send after 3.1 s.

**Cause.** A gateway offers a send again, twice, if it is refused for load after its sender has the hash. Each offer started the builder's clock again.

**Fix.** The clock runs on, and no offer is made that could end after the last deadline of 8 s. Only the wait for an earlier nonce still starts it again.

**Test.** `a_send_that_has_its_hash_is_refused_at_the_last_deadline` was the expected failure. `overload_is_retried_a_few_times_once_the_hash_was_given` used to require a fresh clock, and now requires the old one.

**Cost.** A send that only its second or third deadline would have saved is refused, and its status says so.
