# The extension offers a refused password after the right one was filled in

State: fixed

**Found by** a model tester, with the unchanged packages in Chromium and Firefox.

**How it showed.** A typed password was refused, and the owner filled in the right one. Update then wrote the refused one over it.

**Cause.** A filled password was noted as no password, which replaced no earlier try.

**Fix.** The note says that the password came from the vault, and drops the earlier try of that form and name.

**Test.** The trial `refused` of `keepWhatFormsSend` in `TestTheExtension`.
