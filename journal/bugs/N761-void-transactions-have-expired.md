# N761: a restore's void transactions have expired by the time that they are sent again

- **Found by:** a model tester of the restore and the package.
- **Showed:** 30 calls each needed the one before, and every other one signed an expiry that passed during a restore with a gap. Sent again in order, as the manual said, 14 were refused as expired and 13 reverted.
- **Cause:** a redo keeps its slot's timestamp, but a void transaction is sent anew. The package now signs an expiry of 30 s by default.
- **Left:** it stays a known issue of a restore that has lost frames, though each refusal is right. The manual says to stop at the first refusal. Running them under their old timestamp would break the promise that a final block past the expiry rules them out.

## A second attempt

| Option | Why it is no fix |
|---|---|
| `restore` runs them itself, in the lost slot, before time moves on | The expiry would hold. But they are void because a frame before them is lost, with transactions that nobody can name, and a call that needed one of those would revert for good. The operator can first collect those from their senders, and `restore` cannot. |
| Hold the network's time until they are sent again | Every other deadline would be honoured after it has passed. |
| Waive the expiry for the listed hashes | A sender who saw a final block past the expiry may have paid again by other means. |

The signer asked for the expiry, so only the signer can lift it.
