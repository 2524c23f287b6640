# N751: payments went on however far the attesters fell behind

- **Found by:** a model that reviewed the new bridge.
- **Showed:** with all attesters following at a sixth of the network's pace, checkpoints came on time and builders went on taking payments. A follower is slower than the peak rate, so this needs no fault. A pause or a freeze would have voided the whole lag, not the promised three hours and two delays.
- **Cause:** the lease ran from when a checkpoint was posted. N795's veto judges a slot's age by the attester's own newest, which is just as old.
- **Fix:** the lease also names a last slot, counted from the checkpoint's. Attesters cannot refuse to sign instead, since they cannot tell this from a network that has ended.
- **Test:** `it_takes_no_payment_too_far_past_a_bridges_checkpoint` in the builder, and `a_lease_ends_at_a_time_and_at_a_slot`. A whole network would need three hours of slots, so that was run only by hand, with a grace of 20 s.
