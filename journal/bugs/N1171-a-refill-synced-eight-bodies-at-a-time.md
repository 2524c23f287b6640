# N1171: a refill synced eight bodies at a time

- **Found by:** a model tester, with `tests/hosts/run.py` on an overloaded machine.
- **Showed:** a voter with a new disk had Raft's entries after 5 s, and the cluster was ready 30 s later. The network was 85 s old. [N941](N941-storms-counted-vouches.md) had a like case of 27 s.
- **Cause:** each of eight repairs kept its place until its body was synced. So a refill got eight frames a sync, however small they were. The simulation shows that limit. That it caused those 30 s is inferred, since the node's log names no condition.
- **Fix:** eight bodies are still fetched at once, but up to 128, or about 4 MiB, may await a sync.
- **Test:** `a_refill_stores_many_bodies_with_each_sync`. Without the fix, no sync stored over 15 transactions.
