# N544: viem reported two successes for one payment

**Found by** a model tester of the clients. Equal `sendTransactionSync` calls at once reported 40 payments, and made 20.

**Cause.** `eth_fillTransaction` gave both the same fields, so they were the same bytes, and a resend gets the receipt.

**First fix.** A fill takes its tip from a counter, under the unchanged fee cap. With a legacy type or a low fee the gas varies too. At first a fill that was given its nonce did not vary, which [was a mistake](N682-nonce-manager-reports-unpaid.md). A random tip was rejected: at a fee of 1 wei half would be equal.

**What that left.** A caller that sets those fields leaves nothing to vary. Two gateways' counters meet once in a million at the default fee, and once in 1,024 with a legacy type or no fee.

With viem's defaults it also remains when a fill fails, as a model tester of the fixes to sends found. After -32002 or -32005 viem silently prepares the call from single reads, which do not vary. A log that stalled for 6 s gave 7 reported payments for 4, and a spent read quota 19 for 16. Stalls of 1 and 3 s failed no fill, and counted rightly.

Two payments with the same bytes are the same requests as one payment and its resend. While a resend had to get the receipt, a gateway could only make the bytes differ. These were judged from viem's source, and not built:

| Option | Why not |
|---|---|
| Vary `eth_maxPriorityFeePerGas` | Clients add it to their fee cap, so every sender would need a larger balance, even where gas is free. A spent quota refuses it too, and viem then works out a tip of zero. |
| Make a fill wait | viem gives a request up after 10 s, and falls back in the same way. |
| Fail a fill as a revert, which viem does not swallow | It would be a false answer. |

**Fix.** [One copy succeeds, and a resend says that it is one](../final-refusals.md#one-success).

**Tests.** `equal-payments.test.mjs`, with viem, ethers and web3.py at four fees, and with the gas and fees set. `sends.test.mjs`: "of many copies of a sync send one succeeds…" and "the next copy of a sync send succeeds in place of one that timed out".
