# N625: no large send passed the redo of a slot that read much code

**Found by** a model tester of N593's fix. Past 16 MiB of code, sends with a gas limit over a million were refused throughout.

**Cause.** New sends had only half of the budget, less the redo's own use, and nearly all of that is the heaviest transaction's.

**Fix.** They get all the code that [N624](N624-passing-sends-crowd-out-a-redo.md)'s reserve leaves, and may ask for as much gas as that covers. The first of its tests shows this.

**Left.** No send passes the redo of a slot that used over half of its keys or bytes (`known_n625_…`). Frames list a read once a slot, while the budget counts it once a frame, so what the redo will need is known only from below.
The other half is the margin for that. Giving it away could push revoked transactions into another slot, which is worse than a refusal.

**Cost:** more new sends share the builder with a redo, which therefore takes longer. No format changes. Not timed.
