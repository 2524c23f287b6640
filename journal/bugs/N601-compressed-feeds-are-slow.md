# N601: stock `ws` reads a compressed feed slowly (left as it is)

**Found by** a model tester of the clients. It read 60,000 logs in 11.8 s, against 0.8 s without compression.

**Cause.** `ws` inflates each message in a job of its own, and a busy socket's short messages are all compressed.

**Wrong guess.** That its pongs would come so late behind them that the gateway would close the feed. Bursts of 480,000 and 2,000,000 logs took it 40 and 190 s, and it got them all on an open socket. So it is only speed. A client can turn compression off.

**Cost.** None.
