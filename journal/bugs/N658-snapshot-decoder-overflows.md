# N658: a malformed snapshot overflowed its decoder

- **Found by:** a model developer's fuzzing.
- **Showed and cause:** a snapshot under its right hash overflowed a shift, and a chunk reserved memory for its stated rows before its check.
- **Fix and test:** see [K67](K67-decoders-not-fuzzed.md).
- **Cost:** none.
