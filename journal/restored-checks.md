# Checks that were put back

A model that compared 0.3.0 with 0.4.0 listed 19 places where a judge, test or limit had become less strict.

| What was loose | Now |
|---|---|
| A fee change or a pause widened limits for 10 s, and a pause left its whole window unjudged. | Neither widens anything. Only sends that meet a pause are left out, and the rest of their window is scaled up to stand for it. |
| Takeovers from starved and stopped builders were not timed in the simulation. | They are. |
| Under `--share`, other shares' transactions were taken not to have read the time. | The share with the history replays every slot that has a redone transaction. Having shares hand in each reader of the time was rejected, since every swap is one. |
| `always-on.toml` had 7 strictly judged seconds after its faults. | It has 17. |
| The generator obeyed `retryAfterMs` for lookups. | It asks again after 20 ms. |
| A restore's test waited for the archive before it stopped. | It stops plainly. That shows [N610](bugs/N610-stop-leaves-a-gap.md). |
| Any failure counted as showing a known issue of size. | Each names its sign. They still need 128 cores, so CI runs none. |

`tests/known-cases` runs the finders' reproductions of open bugs as expected failures. Its first form counted exit codes, and took six scripts that had crashed for six bugs. It now reads their verdicts too.
