# N706: the detour dialled a moved node's old address

- **Found by:** a model tester of faults under load.
- **Showed:** a gateway that was cut off from a builder or leader that had ever moved gave code 4 after 30 s, and stayed unready.
- **Cause:** the relaying voter dialled its own config's address. So did the gateway, for the voter.
- **Fix:** both ask `Roster::address_of`, as every other connection does. The tester's case now has an outcome after 2.9 to 3.6 s.
- **Test:** `a_voter_relays_to_where_the_builder_has_moved`.
- **Cost:** none.
