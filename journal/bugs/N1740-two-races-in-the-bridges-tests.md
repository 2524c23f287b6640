# N1740 and N1741: two races in the bridge's own tests

- **Found by:** a model fixer, on a busy machine.
- **N1740:** `bridge-outcomes` passed and never exited. Its last test leaves a relayer asking a stand-in node, and `server.close()` spares a connection that is in use. `faultyNode` now closes those too.
- **N1741:** "attesters that have lost their gateway" saw one veto. A slot became final while they were being restarted, the relayer posted it, and the one attester that lacked it vetoed it, as designed. The test now allows a veto from that attester alone, and checks that the checkpoint stands.
- **Cost:** none. The product is unchanged.
