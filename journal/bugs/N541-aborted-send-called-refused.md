# N541: the package called an aborted send refused

**Found by** a model tester of the clients. Payouts shared a signal, and the job aborted it with its first error. Sends in flight threw `RefusedError` and executed, so about 45 of 575 payees were paid twice.

**Cause.** One `catch` took both the request's error and the signal's reason, and searched either for a JSON-RPC code. The wallet's path did the same with code 4001.

**Fix.** `ownReply` gives a request's own result or error, and nothing on an abort. Only that is read for a refusal. An abort before the send had the mirror fault: it threw the reason, which could be another payment's `UnknownOutcomeError` with its bytes. Such a reason is now wrapped in an `AbortError`.

**Test.** "an abort's reason is never taken for the send's own reply".

**Cost.** A caller finds a reason that is an error of viem or the package in `error.reason`.
