# U13: the deposit watcher missed coin that a contract sent within one chain

**Found by** a model's review of the manual, which admitted it. A payment from a smart account has no log, and is not a transaction's value.

**Fix.** The watcher takes all native coin from traces, through the package's `getCoinPayments`. With one source, nothing can count twice.

Plain traces would not do. A transaction of 130,000 gas can pass more data than a trace may hold, and would have stopped every watcher at its block for good. So the tracer's `onlyPayments` keeps no data, and only the calls that lead to a payment. A block that is still too large or slow is traced one transaction at a time.

| Option | Why it lost |
|---|---|
| A log for every payment, as in EIP-7708 | Receipts would differ from Osaka's, and old blocks would have none. |
| Comparing balances | It names no payer, and is wrong for an account that has code. |

**Test.** `package.test.mjs`: "getCoinPayments gives each payment once…" compares them with the balance on two chains.

**Cost.** Each watched block is executed again. A watcher that stops for longer than a gateway keeps traces needs a follower.

**Without the fix.** With inner calls ignored, the test found one payment of five. With plain traces, it failed on "the calls pass more than 32 MiB of data".
