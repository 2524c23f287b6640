# N323 to N327 and N336: small faults in what clients are told

**Found by** a model tester of the clients. None of the changes costs anything.

| Id | What happened | Outcome |
|---|---|---|
| N323 | Alto, run as the manual said, offered a bundle over the gas cap for ever. | The cap is Ethereum's, and Alto's default is above it. The manual now gives `--max-gas-per-bundle`, with which the finder's script passes. There is no test. |
| N324 | A `SafeLink` did not lapse when one batch changed the owners and changed them back. | No fix is possible: a Safe calls its guard only around the whole transaction, and its storage is then the same. The manual claimed too much. "known issue N324" shows it. |
| N325 | `verify` called a witness of a newer version `invalid`. | It says `not checked`, as for other newer files. The export's test in `commands.rs` covers it, and failed without the fix. |
| N326 | `flotilla_getProof` shows no code for EIP-2935's contract, and `eth_getCode` does. | Not a bug in either: that code is built in, and a proof is of the state. The manual now says so. |
| N327 | `docs/formats.md` gave version 2's seed and block hash. | It gives version 3's. |
| N336 | The examples failed on the URL that `up` prints, for its last slash. | They drop it. Their test now uses that form, and fails without the fix. |
