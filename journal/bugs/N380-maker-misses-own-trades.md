# N380: the order book's bot missed its own trades

**Found by** a model tester of the examples. The bot's new ask met a waiting bid. It never heard of that sale, and quoted for the wrong position from then on.

**Cause.** It subscribed only to fills in which it was the maker.

**Fix.** It takes all of the book's fills, and counts those on either side.

**Test.** The example now ends with such a trade, which timed out without the fix. **Cost.** The bot receives other traders' fills too.
