# N119: a moved directory of 0.2.0 did not start if it had run under another spelling

**Found by** a model tester of N2's fix, who had last run `up --dir ../net`. **Cause.** The archive's URL and the directory's last place were compared as text. **Fix.** They are compared as parsed URLs.

**Left.** After a spelling through a symbolic link, the log waits and names the archive, and the operator sets `archive = "./archive"`.

**Test.** `a_copied_or_moved_directory_stands_alone_even_if_it_named_its_archive_in_full`.
