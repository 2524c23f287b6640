# N705: the package misread numbers that were given as text

- **Found by:** a model, by reading.
- **Showed:** `getCoinPayments` with the block `"12"` read block 12,594. An `expiresAtMs` as text never expired, and `gas` as text had digits appended.
- **Cause:** viem's `toHex` encodes a string's characters, and `+` joins strings.
- **Fix:** every number passes `wholeNumber`, which reads it or throws a `TypeError` that names it.
- **Test:** "numbers given as text are read as numbers, or named", which failed without it.
- **Cost:** none.
