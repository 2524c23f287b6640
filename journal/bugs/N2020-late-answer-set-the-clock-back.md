# N2020: after a short pause, the builder ran sends that had already expired

- **Found by:** a model tester of the fix that judges expiries by the voters' time.
- **Showed as:** in 4 rounds of 8, payments ran that were sent up to 655 ms after their signed expiry.
- **Cause:** the builder dated the voters' answer from when it read it. A pause while that was on its way put its clock behind until the next.
- **Fix:** an answer bounds the time between itself and itself plus the round trip. The builder keeps its own count if that lies between. It costs nothing.
- **Test:** `an_answer_that_is_read_late_does_not_set_the_clock_back_but_one_that_must_be_earlier_does`.
