# A passkey that came to KeePassXC from Bitwarden could not sign in

State: fixed

**Found by** a model, in a study of public reports about other products, on the real programs.

**Cause.** KeePassXC writes such a key with no line ends, and `pem.Decode` needs them.

**Fix.** The key is the Base64 between the two markers, whatever white space it has.

**Test.** `TestAKeyIsReadWhateverHasBecomeOfItsLineEnds`, which failed with no line ends and with spaces.
