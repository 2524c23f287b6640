# N671: a storm that overloads the verifiers delays unrelated sends (open)

- **Found by:** a model developer, with `workloads/real/payday.toml`.
- **Showed:** `starved` in one run of three, `delayed` in all three, and `slow-refusal` in two.
- **Tried:** popular contracts are no longer taken for storms. Those figures are from after that. See [one clock](../one-clock.md).
- **Test:** none yet.
