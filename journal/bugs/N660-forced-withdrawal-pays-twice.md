# N660: a rerun of `withdraw --force` paid twice

- **Found by:** a model tester of the bridge.
- **Showed:** the command was killed, its exit ran, and the advised rerun withdrew again.
- **Cause:** a saved post was named by its input, which holds the exit's nonce.
- **Fix:** it is named by the exit's chain and call, and the rerun prints the saved exit's hash.
- **Test:** "a command pays once, though the exit that it posted has run", which failed without it.
- **Cost:** none.
