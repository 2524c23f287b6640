# N1740 to N1742: races in the bridge's own tests

- **Found by:** a model fixer, on a busy machine.
- **N1740:** `bridge-outcomes` passed and never exited. Its last test leaves a relayer asking a stand-in node, and `server.close()` spares a connection that is in use. `faultyNode` now closes those too.
- **N1741:** "attesters that have lost their gateway" saw one veto. A slot became final while they were being restarted, the relayer posted it, and the one attester that lacked it vetoed it, as designed. The test now allows a veto from that attester alone, and checks that the checkpoint stands.
- **N1742:** "a builder that cannot read Ethereum" waited in vain for a refusal. Only 3 h 50 min had passed of the lease's five hours, so it seems to have passed only while the builder had an older reading. It now lets a whole lease pass.
- **Cost:** none. The product is unchanged.
