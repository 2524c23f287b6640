# N584: no alert fired while every send failed

- **Found by:** a model tester of launching a network.
- **Showed:** with the builders' ports closed, only a warning was pending after 171 s.
- **Cause:** empty slots still became final, and no rule looked at gateways.
- **Fix:** `FlotillaNoGateway`, and `FlotillaSendsFail` for ready gateways that refuse everything.
- **Test:** `tests/alerts.yml`.
- **Cost and limits:** a minute needs scrapes and evaluations every 15 s.
- **Without the fix:** with either rule removed, the test failed because its alert did not fire.
