# A Steam secret in Base64 could give wrong codes

State: fixed

**Found by** a model, in a study of public reports about other products, on the real programs. It counted 6.8% of random secrets; that was not measured again.

**Cause.** Such a secret may have only letters that Base32 has too, once they are in upper case.

**Fix.** 27 such characters in mixed case, with or without one `=`, are refused, and the error says how to convert them. Base32 cannot have that length.

**Not taken.** Decoding it as Base64. With no `steam://` before it, the codes would still have the wrong form, and a query has turned its `+` into a space.

**Test.** `TestASecretInBase64GivesNoCodes`, whose five spellings were all accepted before.
