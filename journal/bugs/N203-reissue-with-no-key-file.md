# N203: `revoke --reissue` gave no way on if the log was down and the key's file deleted

**Found by** a model reviewer, by reading.

**Cause.** With the log down it replaces only a key that `revoked.json` shuts out, and reads the file to tell. Without the file, the newest key may be a good one that was stolen. So it must not report success.

**Fix.** It still refuses, and names `plan --add`, which writes a missing key that no revocation reaches.

**Test.** `a_revoked_key_whose_file_was_deleted_is_replaced_while_the_log_is_down`. **Cost.** None.
