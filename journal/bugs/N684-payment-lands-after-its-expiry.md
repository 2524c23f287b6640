# A payment got its receipt 20 s after its expiry (open)

**Found by** a model tester of the clients. The builder's links to the log were cut, and no standby took over. Gateways had no receipt 20 s after the expiry, and the payment landed when the links healed.

**Cause.** Only the pool checks an expiry. The builder ran the payment in time, and the log takes its frame at any age while the epoch stands.

**Not fixed.** Neither option was built.

| Option | What it needs |
|---|---|
| A cut-off builder gives up its epoch | It is not enough: a frame that lies in a socket still arrives. |
| A frame carries its earliest expiry, and the leader refuses it after that | A change of protocol, and a way to take back executed frames that no sender can turn into a takeover. An entry that the leader took in time could still commit late. |

**Test.** `known_a_send_that_the_log_lacks_at_its_expiry_never_gets_a_receipt`.

Cost: none, as nothing was fixed.
