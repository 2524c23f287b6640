# U36: `bridge.json` had no version

- **Found by:** a model reviewer of the known issues.
- **Showed:** programs could not tell 0.4.0's contracts from later ones.
- **Cause:** it was left out.
- **Fix:** a `version` key. Without one the file is 0.4.0's, and is written without one, so that 0.4.0 still reads it.
- **Test:** those in `crates/bridge/src/config.rs`.
- **Cost and limits:** none.
- **Without the fix:** with version 1 written out and unknown versions taken, both tests failed: a file of 0.4.0 gained the key, and version 3 was refused only for an unknown field.
