# V3: viem called a repeated payment's nonce too low

- **Found by:** a model that reviewed the release.
- **Showed:** a `fallback` transport repeated a sync send whose reply was lost, and viem threw `NonceTooLowError` for a payment that was made.
- **Cause:** viem matches the words `already known`.
- **Fix:** -32010 now says `already executed`, with the hash.
- **What is left:** the plain send keeps geth's words, which other clients rely on.
- **Cost:** programs that matched the words must match the code.
- **Test:** "of hundreds of equal calls viem reports one, and does not take the rest for a low nonce".
