# Compression for clients

## The problem

A receipt is 2.9 KB, so 40,000 a second are 116 MB/s. Connections between our machines carry 30 to 47 MB/s, and a rehearsal refused about 25,000 sends, mostly as `slow_connection`.

## The choice

HTTP uses tower-http's gzip. WebSockets use permessage-deflate at zlib-rs's fastest level, with the context kept between replies.

One run each, on loopback at 20,000 tx/s with four gateways:

| | Plain | Compressed |
|---|---|---|
| One socket's replies | 60.6 MB | 9.6 MB |
| Gateways' CPU a transaction | 175 µs | 181 µs. The profile gives deflate 8 µs |
| The generator's | 41 µs | 44 µs |

That is 6.3 times, where we expected twelve. The fastest level uses fixed codes, so a hex digit that is new still takes a byte. Higher levels were not tried. The next rehearsal, which had other changes too, refused nothing.

**Memory decided the design.** Browsers and `ws` offer compression unasked, and a compressor takes over 300 KiB, so 16,384 sockets would take 5 GB. But a sender may choose for each message.
So a socket gets a compressor only while it writes 64 KiB a second, and only while half the clients' memory is free. Requests must each stand alone, so a thread's one inflater serves all sockets. It stops at the 5 MiB of any request.

| Library | Why not |
|---|---|
| tungstenite alone | It has no compression, and refuses the frame's bit |
| yawc | We found no way to choose by message, or to count and free a socket's compressor. Its pool needs the context dropped after each reply |

So tungstenite still frames and flate2 compresses, and the small `websocket` crate joins them. The client tests check it against Node's zlib.

The generator asks for compression unless the gateway has a loopback address. It does not compress requests, which are 1 KB each and are now most of its bytes.
