# Bugs

A file for each: who found it, how it showed, its cause, the fix with the attempts that failed, its test and its cost. The list is in order of id.

- [N2: a copied directory wrote into its original's archive](N2-copied-directory.md)
- [N5: one chain node's wrong genesis became final](N5-wrong-genesis.md)
- [N10: the manual's data directory was not the unit's](N10-data-directory.md)
- [N16: a genesis balance near 2^256 wrapped](N16-supply-overflow.md)
- [N38: `--alloc` took a wrong storage root](N38-alloc-root.md)
- [N46: the manual spread every key to every machine](N46-keys-on-every-machine.md)
- [N63: `plan --add` renumbered running nodes' ports](N63-renumbered-ports.md)
- [N64: `plan --add` reused a removed node's name](N64-reused-names.md)
- [N72: `plan` took an unusable archive](N72-unusable-archive.md)
- [N13: a Safe's link came back when an owner change was undone](N13-safe-link-revives.md)
- [N39: a link installed in a constructor allowed the wrong chains](N39-link-in-constructor.md)
