# N702: three successful commands made one withdrawal

- **Cause:** a follower gave each the same nonce, so all signed the same bytes and took the first one's receipt.
- **Fix:** a command adds a random 1 to 2^20 wei to its fee cap. An exit has one fixed form, so `--force` instead asks whether its bytes have run, and takes a follower's word only up to the last checkpoint. Later exits are among the unserved, which it reads anyway.
- **Not chosen:** a lookup before every send. A stale replica can answer that too.
- **Test:** "each time it succeeds, though a stale node gives its nonce".
- **Cost:** the second command fails, and must be run again. Two stale commands have equal salts once in a million times.
