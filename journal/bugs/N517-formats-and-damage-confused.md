# N517: formats and damage were taken for each other

- **Found by:** model testers of backup and of disks.
- **Showed:** a record in a later format was overwritten. A table that was cut short was blamed on another release.
- **Cause:** the archive called any failure to decode damage, even after a good checksum. The chain store believed a version byte before any checksum.
- **Fix:** in both, the checksum decides first, and the error names the file. The same goes for what `restore` leaves in `salvage/`.
- **Test:** `a_record_in_a_later_format_is_named_and_never_overwritten` and `a_file_that_is_cut_short_is_corrupt_…`.
- **Cost and limits:** 0.4.0 still overwrites such a record.
