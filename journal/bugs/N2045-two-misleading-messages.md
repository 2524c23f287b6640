# N2045: two misleading messages (fixed in part)

- **Found by:** a model tester of the log.
- **Fixed:** the refusal of a list of revoked keys that names no network said "empty it", and emptying the file gave a parse error. It now says to empty the directory.
- **Left:** while new voters hold time because of other machines' clocks, builders of 0.6.0 say that the gap is over an hour, and `status` prints their lines beside the right one. They do not know the new fields, and it ends with their upgrade.
