# N891: `check` reported `known-refused` for a copy whose refusal nobody could hear

- **Found by:** the simulation, once overloaded seeds had ambushes.
- **Showed:** a client left a silent gateway, which had no builder. That gateway showed the send as pending, refused it at its deadline, and refused a resend 12 ms later. The bytes then ran through another gateway.
- **Cause:** `check` excused such a resend only if the client had heard some refusal.
- **Fix:** it is also excused if a fault had taken the client from that very gateway, at most 10 s before it last showed the copy. That is looser, but a history cannot tell it from a refusal of a copy that is still held.
- **Test:** `a_pending_copy_may_be_refused_unheard_only_…`.
