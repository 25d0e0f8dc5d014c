# A virtual clock for the library's tests

The tests in `test/` ran on the real clock and on loopback, against a product that changes what it does when an answer is late. They now run on `testing/synctest`. [The manual](../docs/develop/testing.md) has the rules.
