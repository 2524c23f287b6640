# N39: a link installed in a constructor allowed the wrong chains

This fix refused a constructor that allowed its own chain. That is mended: see [Crossings fail safely](../safe-crossings.md).

**Found by** a model tester of smart accounts.

**Cause.** An account has no code during its constructor, so its digest was zero, like that of a chain without the account. **Fix.** `allow` takes the caller to exist.

**Test.** "an account's constructor can allow only chains where the account is".
