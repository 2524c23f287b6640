# N1341, N1343: the guides' loops left errors out, and two messages misled

- **Found by:** a model tester who followed the manual as an exchange.
- **N1341:** the makers' guide repeated only refused calls, so one whose read failed stayed unpaid. The deposit watcher ended at its server's first restart. Both now handle every error.
- **N1343:** a history server that was behind called itself a follower, and a wrong address in a filter gave "did not match any variant". The first now says "node", and the second names the item and the cause (`a_filters_wrong_item_is_named`).
- **Left of N1343:** an unmounted archive first fires the alert for a full disk, and `plan` does not say when it makes fewer voters than there are machines.
