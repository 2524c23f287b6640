# N2063: an attester whose key came through a pipe exits when the archives change (open)

- **Found by:** a model tester of the fix of N1649, which caused it.
- **Cause:** it starts itself again with its old arguments, and finds the pipe empty. Its process is then named `exe`, too.
- **Why the fix stays:** before it, such an attester ran on and signed nothing. A service manager now restarts it.
