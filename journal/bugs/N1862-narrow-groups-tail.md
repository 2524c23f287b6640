# N1862: in narrow groups, the slowest cold reads take a little longer than they did (open)

- **Found by:** CI, once a model reviewer had the test of stalls run on narrow groups again. The commit that added wide groups had left it testing only those.
- **Showed as:** among 512 nodes that stall at random, the p99.8 is 26 to 31 ms, by the draw of relays. The limit is 28, and about half of 160 runs missed it. The p99 is 17 to 19 ms, of 22 allowed. Wide groups take 24 and 16.
- **Cause:** not traced. That commit changed the hedges and the choice of relays for both kinds.
- **Test:** `known_n1862_nor_do_they_in_narrow_groups`.
