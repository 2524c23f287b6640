# N330: a reorg just after the clocks were set back stopped the network

**Found by** a model tester of the core. All clocks were an hour fast and were put right, and a reorg followed. Nothing was sealed or served until the clocks caught up.

**Cause.** The log takes a timestamp that is ahead of the voters' clocks only if the open slot has it already. A reorg moves the open slot's back, and the redo must then return to the later ones. Every builder's seal was refused.

**Fix.** The log also takes any timestamp up to the latest of the branch's redo. It accepted each of those before.

**Test.** `they_get_them_though_the_clocks_have_been_set_back_since`, which failed without the fix.

**Cost.** The leader looks through the last redo's list of frames at each seal.
