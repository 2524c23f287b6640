# A sending gateway gets only its own entries

## The problem

Since [K7](bugs/K7-unchecked-receipts.md), every gateway followed every frame. A gateway added for sends cost the log about 420 bytes, and itself 6 µs and 0.7 KB, for each of the whole network's transactions.
The floor is one receipt's logs, sent once to the gateway that waits for it.

## The choice

The frame's [origins](one-hash-for-copies.md) say which gateways submitted each transaction, and travel with its body. One holder checks the body against its header, reads it once, and pushes each sending gateway an *extract*, while Raft is still ordering the frame.
The gateway uses it only once the log has committed that header's hash, and only if it has exactly the ranks that the committed origins name. Otherwise it asks any holder.

K7 stays fixed because the builder has no channel but the frame. The gateway cannot check an entry's contents against the part's hash. It trusts a log node to cut rightly, as it already trusts the log for what is committed.

| Not built | Why |
|---|---|
| The builder sends extracts, and verifiers check a root of receipts in each part | A real proof. But parts hold two or three transactions, so proofs would be about as large as entries. It changes stored formats, and loads the builder's link and loop |
| The same, with an additive hash for each gateway that verdicts sum | Far smaller, and worth trying if log nodes must be distrusted. It changes verdicts and the ledger's snapshots |
| Fetch only the parts with one's own entries | Also a real proof, but with four gateways that is still about two thirds of a frame |
| A full gateway cuts them | It comes after the commit, and sends would depend on the nodes that serve reads |

## What it gains

At 25,000 tx/s with two full and two sending gateways, on a crowded machine, one run each:

| | Whole frames | Extracts |
|---|---|---|
| Bodies that the log pushed in 14 s | 771 MB | 450 MB, and 27 MB of extracts |
| For each of a sending gateway's own transactions | About 1,800 bytes | 157 bytes |
| Extracts that had to be fetched | | 23 of 3,300 |
| A sending gateway's CPU, beside a full one's in the same run | | 56% |

## A wrong guess

I thought that a gateway needed nothing of others' transactions. A black-box test then saw it refuse, for load, three resends that another gateway had served. That is allowed, but was not so before.
So an extract also has the first 8 bytes of every hash in the frame, and the same test saw none. The figures above lack those.

So each further gateway still costs the log headers and 8 bytes a transaction, or about 6% of the frames' bytes at 200 transactions a frame. Its memory is fixed at 36 MiB for those hashes.

## What it costs

One log node reads each frame, on one thread, which we estimate at 6 µs a transaction. A frame of 2,000 would take longer to cut than to commit. A gateway that starts has the log read all unfinal frames once more.
A sending gateway now asks a full one about every resend and every revoked receipt.
