# V1: imported state was in no archive

- **Found by:** a model review of the known limits.
- **Showed as:** a quiet shard has no snapshot for months. With its holders and the import lost, only the old dump could bring it back.
- **Cause:** the objects stayed at `state`, where nothing read them again.
- **Fix:** each voter reads every object in each archive's `imported/` without end, and writes what is not whole from `state` or the other archive (`custody.rs`). Readers of the genesis try the archives too. An alert fires if an object cannot be written.
- **Not chosen:** a copy by `plan`, which may reach no archive, and helps no network that exists. Writing back to `state`, which has no id, so a missing mount would pass for a loss.
- **Cost:** the import's size in each archive, and up to 8 MiB/s of reads a voter from each. Five voters take about a day to copy 3 TB. A chain node that cannot reach an archive needs `state` pointed at a copy.
- **Test:** `each_archive_gets_a_copy_which_is_mended_and_outlasts_the_import`, and the restore in `an_imported_chain_outlasts_a_crashed_import_lost_objects_and_lost_disks`.
