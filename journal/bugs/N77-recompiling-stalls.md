# N77 and N241: work that gas did not bound

**Found by** a model tester of the engine. Short transactions stalled the sequencer for 150 to 500 ms (N77). Three of its leads held too (N241).

| Path | Cause | Fix | Test |
|---|---|---|---|
| Compiling a slice again | Once for each value that turned out contended, on the sequencer: 496,000 operations in one frame of the test | Once for each path, and 12,000 operations a frame. Later frames find the rest again. | `a_call_compiles_little_again_however_many_values_turn_out_contended` |
| Tracing | Precompiles and EXP were free, at each fresh start | They count | `the_tracer_gives_up_before_precompiles_take_long` |
| Programs for single calls, which cannot be stopped | MULMOD and EXP counted like ADD | One table of times serves slices, these programs and the tracer | `slow_arithmetic_is_left_to_the_machine_which_can_be_stopped` |
| The library | 62,000 gas could add 4.3 MB, and a full library drops everyone's programs | Lessons over 8 bytes a unit of gas, or 2 MiB, share 16 MiB for each learner | `random_contracts_cost_the_engine_little_more_than_their_gas` |

My first version refused every such lesson. An existing test rightly expects a program of 51 bytes a unit of gas, so they share an allowance instead. Uniswap's and the arbitrage bots' take under 3, and at most 0.6 MB.

**Cost.** Once the allowance is spent, outsize paths run in the machine until the library restarts. A slice with an EXP is now timed and can be throttled.

**Left.** Over 100 ordinary lessons, of 29 million gas in all, still restart the library. That costs only time. Evicting by use would need paths and fragments that can be removed one by one.
