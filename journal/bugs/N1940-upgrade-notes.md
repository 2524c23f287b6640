# N1940, N1942 to N1944, N1923: steps that the manual got wrong or left out

- **Found by:** model testers of upgrades and of clients. Only documents changed, and none has a test.

| Id | Showed as | Now |
|---|---|---|
| N1940 | The manual's HAProxy checked `/ready` on the JSON-RPC port, where 0.6.0 answers 404. A roll back stopped every client | It checks the metrics port |
| N1942 | A restore after a roll back brought back priority calls that had been replaced, since 0.6.0 does not archive them | An upgrade step |
| N1943 | After a `chown` under a running 0.6.0, the new release takes the voter's disk for a copy. The stamp cannot tell the two apart | An upgrade step |
| N1944 | Publishers were missing from what to upgrade first, and the version of a history was out of date | Corrected |
| N1923 | In the stand-in for Foundry, a `DELEGATECALL` to a twin reverts | Listed among its differences |
