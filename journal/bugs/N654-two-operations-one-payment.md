# N654: two ERC-4337 payments succeeded, and one was made

- **Found by:** a model tester of calls and smart accounts.
- **Showed:** during a redo, `getNonce` gave a used nonce. An equal payment was then the same bytes, and took the first one's receipt.
- **Cause, fix, test and cost:** those of [N646](N646-estimate-from-before-a-redo.md).
