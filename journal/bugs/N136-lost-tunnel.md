# N136: a lost tunnel left subscriptions silent

**Found by** a model tester of the gateway's fixes. A sending gateway's subscriptions stayed open with no events, and reads on that socket hung.

**Cause.** Probes of the full gateway use another connection, and the tunnel had no deadline of its own.

**Fix.** The full gateway writes a pong to each tunnel every 2 s. The sending one gives up a tunnel that is silent for 10 s, which closes its
subscriptions and asks its reads again.

**Rejected.** Pings from the sending gateway: a full one stops reading from a busy connection, so a healthy tunnel would miss its deadline.

**Tests.** `a_tunnel_lasts_while_it_is_idle_and_fails_once_it_is_silent`, and "a subscription with no events stays open…" in `streams.test.mjs`.

**Cost.** One small write every 2 s for each tunnel.
