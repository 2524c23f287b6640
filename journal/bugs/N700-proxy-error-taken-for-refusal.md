# N700: the package took a proxy's own error for a refusal

- **Found by:** a model tester who copied a public proxy's behaviour.
- **Showed:** the proxy passed a send on, lost the reply, and answered -32000. The package threw `RefusedError`, and the retry paid twice.
- **Cause:** a list of codes counted as proof, whoever gave them.
- **Fix:** [only a final block is proof](../final-refusals.md). Trusting only errors with HTTP status 200 was rejected, since proxies give those too.
- **Test:** "a proxy's own error, after it has passed the send on, gives way to the receipt", which failed without it.
- **Cost:** as for U11.
