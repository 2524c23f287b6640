# N257: two wrong clocks of four or five move time ahead while others are silent (open)

**Found by** a model tester of the fixes. With two of four machines set an hour ahead, a third was down for 4 s, and final timestamps moved for good. N209's fix brought that case back.
With two of five it took a restart of any node on a wrong machine, and two silent machines.

**Cause.** `judge_afresh` in `client/clocks.rs` lets exactly half of the machines through. It also asks whether every *node* was stepped, and a restarted one says that it was not.

**To try.** Judge steps by machine. Requiring more than half would make a correction wait on four machines with one wrong and one down. There is no test yet.
