# N1467, N1342: `index --from` said `ready` and mended nothing

- **Found by:** model testers of payments, and of the manual.
- **Causes:** a run that could never be merged returned at its missing child, before its other children were doubted, though searches read just those. Files with no rows were never read. And `ready` did not wait for the mergers.
- **Fix:** the doubt goes down to the children of any run that is not whole. Empty files are compared and written again, which needs no export. `ready` waits until every level has been mended.
- **Tests:** `a_run_is_mended_though_the_one_above_it_can_never_be_made`, and the two former expected failures in `known-operators.test.mjs`, which no longer wait after `ready`.
