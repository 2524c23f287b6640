# Messages that can evolve

## The problem
About 75 methods sent one version byte and then positional postcard. No field could be added, and the byte could not be raised, because it also feeds every record's hash. The handshake named only the genesis, so two releases connected and then failed to decode.

## The encoding
Hashed and stored data keep postcard, for good. For messages, four serde formats were timed on three typical shapes. Each cell is bytes, and the best of 300 encodings plus decodings in µs.

| | 50 submissions | A body of 100 KB | 64 parts of a header | `Some(None)` survives |
|---|---|---|---|---|
| postcard (untagged) | 24,763; 5.3 | 100,005; 11.0 | 2,689; 3.6 | Yes |
| rmp-serde, named | 26,553; 9.8 | 100,022; 1.9 | 6,275; 10.8 | **No** |
| minicbor-serde | 26,502; 13.4 | 100,022; 1.9 | 6,274; 16.0 | **No** |
| postbag, full | 26,508; 42.6 | 100,030; 3.6 | 6,403; 61.2 | Yes |

postbag is the slowest, by about 0.7 µs a submitted transaction, and was chosen anyway. MessagePack and CBOR silently turn `Some(())` and `Some(None)` into `None`. Raft's messages already had an `Option<()>`, where that would have been a wrong answer with no error. prost and minicbor's own derives were not tried: they need a second definition of every type, openraft's included.

Names more than double a header. So the fixed types that come in numbers serialise as tuples, which have the same postcard bytes, and lists of keys and values travel as one postcard string.

A fuzzer can no longer guess a valid request, so every route now has a true seed.

## The handshake
TLS's application protocol already named the network. It now lists each version too, and lastly the bare name that 0.3.0 uses. With versions alone, a mismatch would be one TLS alert, which cannot tell another release from another network. With the bare name, ends that share no version connect, and refuse each call in words. The framing and the encoding of a refusal are frozen for that reason.

## Pushes and bulk
A subscription has its own connection. Multiplexing would save a handshake at each new leader, about two round trips, but needs credits and cancellation, which TCP gives for nothing. Bulk methods have four connections apart from those for frames. Before, any method with a large reply shared the frames' four.

[Rolling upgrades](rolling-upgrades.md) build on this.
