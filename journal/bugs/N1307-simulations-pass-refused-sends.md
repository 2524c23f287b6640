# N1307, N1625: validated simulations passed transactions that a send refuses

- **Found by:** model testers of public reports and of clients.
- **Showed as:** an expired transaction passed a validated simulation, an estimate and a fill (N1307). One with 20 million gas passed the simulation (N1625).
- **Cause:** the machine applies those rules only to signed transactions, and the simulation lowered a given gas to the cap.
- **Fix:** estimates and validated simulations share one check of what a send must meet. A given gas over the cap is refused.
- **Left:** a fill that is given its gas makes no estimate, and so does not look at the expiry.
- **Test:** "validation and estimates refuse what a send would", in `tests/clients/simulate.test.mjs`.
