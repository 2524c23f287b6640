# N1840: a seed of the log's simulation can take another course (open)

- **Found by:** a model that was fixing N1670, whose change gave the seeds other runs.
- **Showed as:** `a_seed_repeats_its_run_exactly` failed. One seed differed in 2 of about 60 runs, the second time just after a voter had installed a snapshot. It has not been seen with main's runs, but any change to the log gives them new ones.
- **Cause, by reading:** boots, tickets and nonces are unseeded, and their encodings vary in length. That can decide whether a journal's segment ends in zeros, and the simulated disk rolls the dice to truncate those.
- **The fix to try:** let that truncation take no time and roll no dice. All of the simulation's tests passed once with it, which is too few runs to show that it cures this.
- **Test:** none that fails reliably.
