# U36: `revoked.json` and `voters.json` named no format

- **Found by:** a model reviewer of the design.
- **Showed:** by reading. A later format would have been called malformed.
- **Fix:** from rules 5 on, `revoked.json` has `"format": "revocations/1"`, and another format is refused by name. Bare lists are still read. `roster.json` has `"roster/1"`. It replaces `voters.json`, which is written only for 0.4.0, as that reads it, and removed under rules 5.
- **Not chosen:** `"version": 1` in the bare list. 0.4.0 would take it for the revocation of a node with that name.
- **Test:** `both_formats_are_read_and_a_later_one_is_named`.
- **Cost:** none.
- **Without the fix:** with only bare lists read, the test failed on "invalid type: string". With the format's name unchecked, it failed because the refusal named no format. That of `roster.json` was not taken out.
