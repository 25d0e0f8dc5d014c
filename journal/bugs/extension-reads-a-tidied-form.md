# A later tap replaces the password that was sent

State: fixed

**Found by** a model tester, with the unchanged packages in Chromium and Firefox.

**How it showed.** A page sent a new password by script, and put stars or the old password back in its form. A tap on its OK made that the waiting password. A page that scrambled the field before the sending tap misled it too, as did a second masked field, or a second step with the same field.

**Cause.** Whatever a field had at a tap counted as typed.

**Fix.** [One rule](../typed-and-filled.md) says what counts as typed. Where masked fields cannot be told apart, each is offered with a warning.

**Test.** The trials `emptied`, `starred`, `scrambled`, `generator`, `two-masked` and `second-step` of `keepWhatFormsSend`.
