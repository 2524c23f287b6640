# N1400: an orderly stop tore the stream's tail

**Found by** a model tester of the log. With one voter silent, another with slow writes had SIGTERM under load and a reboot. The log then waited for a vouch.

**Cause.** The stop synced Raft's journal, which has the stream's records, but not their bodies. After a reboot nothing shows that such a record was never acknowledged. The stream was still open, because each of the leader's rounds waited 0.5 s for the silent voter.

**Fix.** A voter syncs its bodies before its farewell. While a stream is open, a slow answer to the leader outlasts its round and holds up no other.

**Tests.** `with_bodies_on_their_way_to_its_disk_and_the_stream_still_open` and `a_silent_voter_does_not_keep_one_that_leaves_in_the_stream`.

**Cost.** A stop takes up to two more syncs.
