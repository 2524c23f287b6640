# N599: silent connections used up a node's files

**Found by** a model tester of limits. Under a limit of 1,024 files, 1,050 silent connections to the metrics port made a voter fail its next write and exit.

**Cause.** That listener had no cap and no timeouts. Two others had caps that were no smaller than such a limit: 1,024 handshakes on a node's own port, and 1,024 connections that a gateway is refusing.

**Fix.** The metrics port uses the gateway's listener, with 128 places that addresses share by push-out. Handshakes get a sixteenth of the files, and refusals a thirty-second. A first form gave refusals a share of their listener's places, so a full attester reset connections that it used to answer.

**Wrong guess.** That nodes keep their shell's soft limit. They raise it as they start, so it takes a low hard limit.

**Test.** `silent.test.mjs` tries both ports of every role, and failed before the fix.

**Cost.** A 129th connection to a metrics port gets HTTP 503, unless another address holds more.
