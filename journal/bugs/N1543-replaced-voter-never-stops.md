# N1543: a replaced voter never stopped

- **Found by:** a model tester of the log, on 0.6.0.
- **Showed:** a cut-off voter was started on a new machine, and the old one came back. Both went on, and the roster flipped 18 times a second.
- **Cause:** a process heard of its successor only from calls, and the leader calls only the new address.
- **Fix:** a voter that no leader keeps current asks its peers for their standings every 1.5 s, and stops if one knows a later process.
- **Cost:** the roster can still flip until then.
- **Test:** `a_voters_old_process_stops_when_it_comes_back_…`.
