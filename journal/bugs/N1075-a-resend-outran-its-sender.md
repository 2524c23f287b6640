# N1075: the simulation called a right refusal needless

- **Found by:** seed 93.
- **Showed:** a calm cluster refused a send with `nonce too low`.
- **Cause:** 21 s before, that signer's send had been refused. The generator's sampler had just seen it pending, and sent the same bytes again, which ran. Its sender did not hear of that, and signed other bytes with the same nonce. So the refusal was right.
- **Fix:** the invariant excuses a refusal for a used nonce if the history shows a resend's receipt for other bytes with that signer, chain and nonce. `check` is unchanged.
- **Tightened:** that ignored nonce keys, so a maker's other keys excused almost any such refusal. The resend must now have the same key, and have begun by the refusal. An answer in doubt no longer counts, since it could excuse another send's refusal.
