# N154: the manual's way back from an upgrade did not work for `up`

**Found by** a model tester of upgrades. With the data and the archive put back, 0.2.0 stopped at `archive = "./archive"`.

**Cause.** `up` rewrites the archive's path in `config.toml`, since N2, and the step did not name that file.

**Fix.** It does now. **Test.** None in the project, which has no binary of 0.2.0. The tester's control, which kept the config, passed.
