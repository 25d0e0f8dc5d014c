# `show` printed a password that was inside an address

State: fixed

**Found by** a model that reread the manual.

**How it shows.** `ftp://ann:secret@host/` was shown whole without `--reveal`, also by `history`, `conflicts`, `resolve` and `held`, and in JSON.

**Cause.** Only the name of a field decided whether it was secret.

**Fix.** `site.Mask` hides the password, a long user with none, and parameters with names such as `pwd` or `token`, in any open field that holds an address. JSON leaves such a value out, as it does other secrets, so that no program takes the mask for it. A secret in a path, or under another name, is still shown.

A tester then found six more forms that showed, among them `smb://CORP/ann:secret@host`, an address in another's query, and `Server=db; Password=secret`. Now any colon before the last `@`, other than a scheme's, begins a password. That also hides part of some harmless addresses.

**Test.** `TestMask`, `TestMaskFindsSecretsWhereverAnAddressHasThem`, `FuzzMask`, `sites.txt`.
