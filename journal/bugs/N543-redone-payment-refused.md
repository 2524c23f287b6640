# N543: a gateway refused what a redo ran

**Found by** a model tester of launches. After `reorg --first` and a pause, a sending gateway refused the payment that had run first.

**Cause.** The log pushed a redo's extracts with no hashes, and a sending gateway that started during a redo inherited none. No gateway, even a full one, knew of a competing transaction before it ran.

**Fix.** Extracts always list their hashes, and one from 0.4.0 that does not is fetched again. A starting gateway reads the abandoned frames. Competing transactions count as part of the redo.

**Cost.** One log node reads each redone frame.

**Test.** `no_gateway_refuses_what_a_redo_will_execute_or_has`.
