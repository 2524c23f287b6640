# N743 and N744: an ERC-7579 link still outlasted two changes of owners

- **Found by:** a review of [U22's fix](U22-links-outlast-owners.md). Both were reproduced on OpenZeppelin's account.
- **Cause of N743:** the hook asked the account whether a target is a validator. Nexus, by its source, does not report the validator that is built into it, which keeps its owner.
- **Cause of N744:** the hook ended the link only before a batch. An `allow` in the batch brought it back, and a later step changed the owner unseen.
- **Fix:** the hook also asks the target, by `isModuleType`. It ends the link again after a delegate call, or a batch in which a change follows the last `allow`.
- **Test:** "…lapses at whatever may change its owners, and at nothing else" fails without either fix.
- **Cost:** up to 20,000 gas for each contract that a hooked account calls, even while its link is cut. A target that claims to be a validator ends the link.
- **N746:** an account that hooks only the first execution of a transaction hid a later change of owners. The first leg after `allow` now has it execute twice, and counts what the hook sees. `allow` itself cannot, since it may run in a constructor or before the link is an executor. That leg costs two more executions. A change that bypasses `execute` altogether stays a stated limit, since the standard has no way to ask who owns an account.
