# N139: WebSocket fragments were undercounted

**Found by** a model tester of the gateway's fixes. A gateway took 2 GiB against a limit of 1.

**Cause.** The library copies fragments from its read buffer into a second one, and both grow by doubling. Only one length was counted. Its source showed
another hole: a message is a slice of the read buffer, so a short call that waited kept up to 5 MiB alive, and counted as 2 KiB.

**Fix.** Both buffers count at twice their longest contents, from the header on. Each message is copied out.

**Tests.** `memory.test.mjs`: "unfinished messages in fragments…", and `a_request_keeps_none_of_the_buffer_that_it_was_read_into`.

**Cost.** One allocation and copy for each WebSocket request, sends included.
