# Fixes that are in the history, but not applied

Commit 8a909bda has fixes for N524, N525, N526, N527, N534, N535, N536, N584, U4, U5 and U20. Cherry-pick it, since a merge would change nothing.

Its new fault test had not been repeated, and nobody else had tried it. Applying it also means dropping those ids from the README and from `tests/known-cases.txt`.
