# N1446: `prune` freed nothing in a full archive

- **Found by:** a model tester of the operator's tools.
- **Showed as:** it exited with "No space left on device", and deleted nothing.
- **Cause:** it wrote a claim, and a copy of each object that it retired.
- **Fix:** in a directory the claim is an empty file, and an object is retired by a hard link.
- **Left:** the first run makes up to four folders, for which some file systems need a block each. A bucket still needs room for the copies.
- **Test:** `claiming_and_retiring_write_no_byte_to_a_directory`.
