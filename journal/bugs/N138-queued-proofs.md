# N138: queued proofs shut out reads (open)

**Found by** a model tester of the gateway's fixes. 128 connections that ask for `finalized` proofs get most of another address's reads refused.

**Cause.** Not traced. It is N57's kind.

No fix has been tried.
