# N1582: the status page showed a pause as health, named no follower, and did not fit a phone

- **Found by:** a model tester of the status page. The known issues gave it the symptom of [N1580](N1580-page-guesses-a-deep-failure.md), which was fixed.
- **Fix:** a pause has the colour of a fault. A lookup that needed a trace and got none says that a follower may know more. The table of calls scrolls, and keeps its columns' width.
- **Tests:** "each leg has a numbered row…" and "the status page names an invalid opcode…". The colour has none.
