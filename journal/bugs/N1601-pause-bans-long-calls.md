# N1601: after a pause, long calls were refused for twice as long

- **Found by:** a model tester of the core.
- **Showed as:** a pause of 30 s while a long call held the reservation. For the next 60 s such calls were refused, and a redo of them did not move.
- **Cause:** a lapsed reservation was released at the engine's next call, and the rest after it was twice all the time since it was taken.
- **Fix:** it ends when it lapsed. A redo takes none (N1600).
- **Test:** `a_time_with_no_calls_does_not_count_as_a_reservations`.
