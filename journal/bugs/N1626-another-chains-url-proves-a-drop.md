# N1626: a URL of another chain made the package say "dropped" of a payment that was then made

- **Found by:** a model tester of clients.
- **Showed as:** with `/chain/1` for `/chain/2` among its fallback URLs, and a stalled first gateway, `send` threw `DroppedError`. The payee was then paid.
- **Fix:** such a URL's answer proves nothing, and the case ends in `UnknownOutcomeError`. See [N1523](N1523-error-after-storing.md).
- **Test:** "another chain's URL proves neither a drop nor an expiry", in `sdk/test/scripted.test.mjs`.
