# V4: publishers needed the operator's key

- **Found by:** a model reviewer of the known issues.
- **Showed as:** two machines that are always online held a key that can reorg, vouch and redirect fees.
- **Cause:** `publish` spoke as the operator, so that nothing new had to be handed out.
- **Fix:** `keys/publisher.pem`, whose subject is `publisher.publisher.flotilla`. It has no role and is not the operator, so it gets only the routes that are open to all. Four of those turned out to act on a caller's word, and are closed to it: a bookmark can stop the log, `Attend` can hold the rules back, `Enrol`, and `AnswerFor`. In the archive it may store only small holds. The key that signs exports follows from it.
- **Not chosen:** a sixth `Role`, since roles are stored in the log and a publisher is no node. A name under the operator's role, since 0.6.0 would take that for the operator. It refuses this subject.
- **Cost:** an older network keeps the operator's key until `plan --add --key publisher`, because that changes whom attesters believe.
- **Test:** "publishers have a key that can change nothing" in `known-operators.test.mjs`.
