# N173: a silent new connection was kept for 120 s, not 10 s

**Found by** a model tester of the gateway.

**Cause.** The listener waited for the socket to be readable, and tokio marks every accepted socket so. A refusal for too many connections waited the same way, and so could come before its request.
The test checked that the connection was closed, but not when.

**Fix.** Both peek at the first byte.

**Tests.** `a_silent_connection_is_closed` now checks the time, and `a_refusal_does_not_come_before_the_request`.

**Cost.** One system call for each new connection.
