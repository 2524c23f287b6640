# N1543: a replaced voter never stopped

- **Found by:** a model tester of the log, on 0.6.0.
- **Showed:** a cut-off voter was started on a new machine, and the old one came back. Both went on, and the roster flipped 18 times a second.
- **Cause:** a process heard of its successor only from calls, and the leader calls only the new address.
- **Fix:** a voter that no leader keeps current asks its peers for their standings every 1.5 s, and stops if one knows a later process.
- **Test:** `a_voters_old_process_stops_when_it_comes_back_…`.
- **The rest:** the address could flip until the old process stopped. A voter's reports now name its start, and the leader ignores those of one that has been replaced. The roster takes a log node's new address only once its reports have moved it. Reports from 0.6.0 name none, and still count. The test is `a_voters_old_process_cannot_take_its_address_back_before_it_stops`.
