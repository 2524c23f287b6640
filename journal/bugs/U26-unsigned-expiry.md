# U26: anyone with the bytes could run an expired send (fixed in part)

**Found by** reading.

**Cause.** `expiresAtMs` was an argument of one request.

**Fix.** Gateways also read an expiry from the access list, where the package signs it, for 4,300 gas. It is no rule of execution, because a redo must ignore it.

**Left.** A wallet still shows only `run`.

**Test.** "nobody can run an expired send with its bytes".
