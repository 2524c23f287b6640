# N644: a pruned receipt invited a second payment

- **Found by:** a model developer of the bridge, by reading.
- **Showed:** a killed deposit that had run was resumed on a node without its receipt. The command said that it would never run, and was safe to send again.
- **Cause:** a used nonce and no receipt were taken to mean that another transaction had the nonce. Only deployments had a further check.
- **Fix:** on Ethereum the command finds the block that used the nonce, and says "never" only if that lacks every version. Otherwise it keeps the transaction, and asks for an archive node. That replaces the check for deployments.
- **Test:** "a command pays once, though the node has pruned its receipt, or its state too".
- **Cost:** a command that really was displaced long ago needs an archive node, or its file removed.
- **Without the fix:** with a used nonce and no receipt taken as displaced, the test failed on "It is safe to send it again".
