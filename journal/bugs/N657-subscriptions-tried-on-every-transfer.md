# N657: subscriptions with several addresses and events were tried on every `Transfer`

**Found by** a model that read what a client's input makes a gateway do.

**Cause.** The index listed a filter by only the last field that had several values. For several contracts and several events, as viem's `watchEvent` asks, that is the signature. So each common log was tried on every such subscription, on the thread that all feeds share.

**Fix.** A filter is listed by every combination of its values, in as many fields as keep that within two keys for each term. The signature is the first to be left out.

**What is left.** A filter with many values in two fields is listed by one of them, so such filters can be made to be tried on most logs. `known_n657_…` shows that with ten addresses and ten topics.

**Test.** `a_common_event_is_not_tried_on_those_who_follow_several_events_of_other_contracts`. `proportion.test.mjs` compares sixteen other kinds of input at ten times the size, and found none out of proportion.

**Cost.** Up to twice the keys in the index.
