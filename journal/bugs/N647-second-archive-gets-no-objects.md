# N647: an archive added beside SeaweedFS counted as complete with no snapshots

- **Found by:** a model tester of the operator's tools.
- **Showed:** the new archive had every record and 0 of 6 other objects after three passes.
- **Cause:** a pass's first page was listed with an offset outside the folder. SeaweedFS answers that with nothing, which ended the pass.
- **Fix:** no offset is sent unless it is inside the folder.
- **Other listings,** tried on SeaweedFS 4.18 with pages of 1, 2, 3 and 1,000: delimiters and continuation tokens lose nothing, nor do offsets inside the folder, whether or not they name an object. One more difference showed. It sorts by folder, so `1/a` comes before `1-2/a`, and an offset in the second skips the first. Our names are safe while no folder's name is a sibling's followed by `-` or `.`.
- **Test:** `one_pass_copies_every_object_from_an_s3_server`, which fails without the fix.
- **Cost:** none.
