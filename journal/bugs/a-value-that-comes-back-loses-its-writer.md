# After `undo --paper`, `history` credited every value to the device that ran it

State: fixed

**Found by** a model tester.

**How it showed.** A thief's password and the owner's both came back under the owner's device's name.

**Cause.** The record is written anew, and a value's author was whoever had signed its edit.

**Fix.** Each change gets the note that an acceptance has, so `history` says `phone (via laptop)`. That is the signer's word, so `undo --device` and `log` still go by the signer. A value of which only a checkpoint's author is known gets no note.

**Test.** `TestAValueThatComesBackIsCreditedToItsWriter`, which failed before.

**Cost.** One more small change for each that comes back.
