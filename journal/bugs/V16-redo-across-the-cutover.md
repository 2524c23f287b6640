# V16: a redo across the upgrade to 0.6.0 can change a result (open)

- **Found by:** a model that reviewed the known bugs, by reading.
- **Cause:** nothing is built under rules 1 to 5 after the cutover, so what a reorg revoked from those slots is redone under rules 6. It takes a stop during a redo, or an old slot that verifiers reject.
- **Why it stays:** rules 6 and the ledger's handling of the cutover are released, so neither can change. A fix needs a second kind of cutover, and a builder that again follows five old versions, three of which have no failed entries. It was not tried. Refusing the cutover during a redo would keep a crashed cluster from opening, and miss the rejected slot.
- **Test:** `known_v16_a_redo_across_the_cutover_keeps_its_rules`.
