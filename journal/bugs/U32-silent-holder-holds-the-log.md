# U32: after a full stop, one silent chain node held the log

- **Found by:** a model that reviewed the known bugs.
- **Proposed:** do not wait for a holder whose twin answers.
- **Why that is unsafe:** let the voters and one holder go back together, as when they share machines that are restored from images, or when the holder was down since the voters' backup. They then see just what they would after a power cut that the twin did not survive. With no archive, the twin has the only evidence of the later final slots, and serving would fork them. An archive trails finality, and knows no receipt of the open slot.
- **Tests:** `voters_and_one_holder_from_backups_wait_for_its_twin` guards that. `known_u32_…` shows the wait.
- **Cost:** the operator must bring the node back, or vouch.

**Fixed in 0.6.0** by [telling copies from originals](../witnesses.md). A twin excuses a holder only if the voters' disks are intact, so the guarding test stands. `the_log_serves_after_a_power_cut_that_a_node_of_each_role_and_the_archive_do_not_survive` replaces `known_u32_…`.
