# N671: a storm that overloads the verifiers delays unrelated sends (open)

- **Found by:** a model developer, with `workloads/real/payday.toml`.
- **Showed:** `starved` in one run of three, `delayed` in all three, and `slow-refusal` in two.
- **Tried:** popular contracts are no longer taken for storms. Those figures are from after that. See [one clock](../one-clock.md).
- **Test:** `known_n671_…` shows one cause of `starved`, with the real pool, windows and pace on a simulated clock. Verifiers have a quarter to spare. The pace starts only once a verdict is late, and then falls below the ordinary load. With half to spare, the same model harmed no payment. It never showed `delayed`, which may need real nodes that compete for cores.
