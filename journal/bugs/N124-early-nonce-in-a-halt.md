# N124: a halt cut an early nonce's wait short

**Found by** a model tester of the gateway's and the redo's fixes. With verifiers paused, a send that had its hash was refused with `log_full` after 12 s, not 60.

**Cause.** A gateway offers a send again only twice after a refusal for load.

**Fix.** For a nonce that is known to be early, `log_full` and `redo_stalled` do not count during its 60 s.

**Rejected.** Sparing it in the builder's eviction. The builder's own wait ends after 5 s, and a closed builder then refuses it at admission.

**Test.** `an_early_nonce_waits_out_its_time_through_a_halt_or_a_stalled_redo`. **Cost.** In a halt each early nonce is offered up to four times a second.
