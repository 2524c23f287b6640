# N762: two prunes at once could delete an object that a snapshot names

- **Found by:** a model's reading of the code.
- **Cause:** one run decides to delete a retired object, and stalls. A node writes the object anew. A second run, whose census is older than that, retires the new copy onto the retired name, which the first then deletes.
- **Fix:** a run writes a claim to the archive, and then lists the claims. It is named for a file that the process has locked, so a rerun with the same directory takes it over, and a copy of the directory does not.
- **Not chosen:** a claim that expires cannot fence a delete that is already decided. A folder of retired objects for each run needs no claim, but nobody could ever empty a crashed run's: that run may only have paused before deleting the original.
- **Test:** `a_run_that_has_paused_keeps_others_out_and_only_its_own_runner_takes_over`.
- **Cost:** three requests a run. If its machine is lost in a run, the operator removes one object.
