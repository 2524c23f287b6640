# N2000: an export's signature covers only its record (open)

- **Found by:** the model that fixed V5.
- **Shows as:** someone who can write to the exports alters one's roots or witnesses, and keeps its signature. An auditor then says `invalid` of a right slot. With `--trust-slot` it starts from those roots. A history server is safe, since it holds roots to the archive.
- **The fix to try:** a second signature, over the whole export. Attesters of 0.6.0 take only one of 65 bytes, so it must wait for the rules to move, or have an object of its own.
- **Test:** an expected failure in `known-operators.test.mjs`.
