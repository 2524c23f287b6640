# Sharing a gateway among its clients

## The problem

At e3bcd87 every limit was a count, and memory is not a count. A review found, on a running cluster:

| One client | Effect |
|---|---|
| Sends 512 calls that return 2.8 MB on a socket, and reads nothing | 5 GB; four such sockets passed 9 GB |
| Opens 256 log subscriptions, and reads nothing | The same |
| Installs 300 filters of 70,000 topics | 2 GB |
| Sends one batch of 512 long calls | Other clients' calls wait 20 s |
| Sends one batch of `eth_newBlockFilter` | Nobody else can have a filter |

A reply was counted only when the socket's task collected it, and that task stopped collecting once its backlog was full. So finished
replies piled up exactly where nothing counted them. Reading the code showed more of the kind: a batch did not count revert data,
HTTP bodies and responses were not counted at all, and the WebSocket library keeps a buffer as large as the largest message for ever.

## Options

| Option | Why not, or why |
|---|---|
| Reserve each read's worst case before it starts | A log query may take 64 MiB and usually takes 1 KB. 1 GiB would allow 16 at once. |
| A fixed share for each connection | 1 GiB over 16,384 connections is 64 KiB, less than one block. |
| A dynamic threshold alone: hold no more than is free | It only stops growth. Stalled sockets that arrive one after another take a half, a quarter and so on, and keep it. Twenty leave 1 KB. |
| **That threshold for waiting, and push-out for the hard bound** | A client that reads slowly is only served slowly. When waiting cannot help, the heaviest gives way, so a light client is always served. The same rule then serves connections, subscriptions and filters. |

Those were rejected by arithmetic, not built.

For threads, round-robin by job gives a client with small calls one call for each of its rival's long ones. Least time first does not.

## What the first build got wrong

Each row is one run of the review's scripts, in a development build, with the gateway's data limited to 4 GiB. The machine had three to five
runnable threads for each core, so the waits are upper bounds. Peaks include the memory reserve, which added up to a half.

| Case | First build | Cause | After |
|---|---|---|---|
| 4 stalled sockets | 878 MB | | Not run again |
| 256 unread subscriptions | 125 MB | | 193 MB |
| 300 huge filters | 160 MB, all refused | | Not run again |
| 512 long calls: the bystander's median call | 119 ms | It went first, but every thread was inside a long job. Now there is one thread more than a connection may use. | 11 ms |
| 8,200 filters | The next client was refused | It came on the same keep-alive connection, as it would through a proxy. Filters now belong to the request. | Served |
| 100 queries of 115,000 logs | **The gateway ran out of memory** | A page was counted only when its task next ran. It is now counted on the worker, log by log. | 3.1 GB, alive |
| 40 stalled sockets | 2.8 GB | Jobs checked for room when queued. They now check again when they start. | 2.7 GB: that was not the main cause |

The last two are well over the 1 GiB that is counted. The reserve is 1 GiB of it. The allocator never returns memory, and a reply is
copied twice on its way out.

## What was not counted

Sixteen log queries of about 40 MB each still took a gateway from 166 to 1,590 MiB. A reply grew by doubling and was then copied into its envelope. Only one copy was
counted, and the allocator kept them all. A long value is now kept in pieces of 128 KiB from the first log to the socket, and the same queries took it from 173 to 1,014 MiB.
A page's logs were also counted by their length, which is half of what each takes. They now count in full.
