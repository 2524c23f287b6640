# N72: `plan` took an unusable archive

**Found by** a model tester of the manual, with `--archive /some/path`.

**Cause.** Only `--add` parsed the URL. **Fix.** A new cluster's is parsed too, and `--add` replaces one that does not parse, since nothing can be in it.

**Test.** `an_unusable_archive_is_refused_and_can_be_corrected`.
