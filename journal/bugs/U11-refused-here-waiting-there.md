# U11: one gateway refuses what waits on another (fixed in part)

**Found by** reading. Behind a proxy that repeats sends, the package could report a refusal of a payment that executed, and its retry paid twice.

**Cause.** No gateway sees another's pending sends, and a client's bytes may be on their way to one.

**Fix.** The package remembers its refused calls. An equal call takes the same nonce, or else looks for the refused bytes' receipt and gives that. Forcing the old nonce on the next send was rejected: that may be another payment. Calls with `onSigned` are left out, since a `resend` may have claimed the receipt.

**Left.** The refusal itself, and other clients.

**Test.** "a retry pays nothing more if a proxy's hidden copy of the refused send has executed".
