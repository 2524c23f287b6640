# N582: `--rules` on an added node stopped holding while it was down

**Found by** a model tester of the log. After 10 s the rules had moved for good.

**Cause.** The leader expected only the nodes in its own config.

**Fix.** It expects those of the [roster](../roster.md), which works under rules 4 too. `remove` takes a node that only the roster has.

**Test.** `an_added_node_holds_the_rules_while_it_is_down_even_through_a_full_stop`.

**Cost:** availability of upgrades. An added node that is down holds the rules until it is back or removed. It also has [the roster's](../roster.md#cost). Not timed.
