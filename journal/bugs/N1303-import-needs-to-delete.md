# N1303: `import` never finished without the right to delete

- **Found by:** a model tester of public reports.
- **Showed as:** it stored all the state, and failed at the end. `plan` then said to run it again.
- **Cause:** it ended by deleting its mark, `unfinished`.
- **Fix:** if that fails, it writes `no` into the mark.
- **Test:** `an_import_ends_though_its_store_refuses_to_delete`.
