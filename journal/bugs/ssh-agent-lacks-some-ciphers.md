# The ssh-agent cannot read a key in most of OpenSSH's other ciphers

State: open

**Found by** a model tester (clients and connectors), on the real programs.

**How it shows.** `ssh-agent add` refuses a key from `ssh-keygen -Z aes256-gcm@openssh.com` or `-Z chacha20-poly1305@openssh.com`. The key stays whole, and the error names the command that converts it.

**Cause.** `x/crypto/ssh` reads `aes256-ctr`, which is the default, and `aes256-cbc`.

**Why it is open.** Any other needs `bcrypt_pbkdf`, which that module does not export. The one separate module that was tried could not be obtained, and Keystead writes no cryptographic primitive of its own.

**Test.** `TestAKeyInAnotherOfOpenSSHsCiphersSigns`.
