# N1544, U7: a vouch excused everyone, showed nothing and stayed armed

- **Found by:** a model tester of the log on 0.6.0, and a model that reviewed the known issues.
- **Showed:** the operator vouched for one dead voter while another, with slow syncs, was still starting. Up to 104 receipts went that only the slow one had.
- **Cause:** a vouch was one flag, after which any majority would do. It stayed set until the voter was sure, even if the command had failed.
- **Fix:** each wait has a name, and a vouch excuses only names. It never excuses the silence of a voter that answers the command. It is a lease of 5 s, counted from a ticket that the voter gave, which the command renews, withdraws and outwaits. With no names, the command lists the waits and what each may lose.
- **Cost:** scripts must add `--without`. It is a new method, because a voter of 0.6.0 would take a mere look for a vouch. A vouch that is wrong about those it names still loses what only they have: nothing can check that.
- **Tests:** `a_vouch_does_not_leave_out_a_voter_that_runs_…`, `a_vouch_that_fails_…`, `a_vouch_excuses_whom_it_names_…`, and the simulator's `Vouched`.
