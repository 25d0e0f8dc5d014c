# What counts as typed, and whose form it is

## The problem

The extension read a form's fields at each tap that looked like sending, and guessed the account from the last name in the tab. A model tester's scripts showed eight ways in which that saved or filled the wrong thing, most of them in plain use. They had two causes. Nothing recorded who had put a text in a field. And three files each had a part of the guess at the account.

## The choice

`typed.js` has both rules.

- **A field's text is what the owner or Keystead last put there,** taken at the `input` event before the site's own handlers run. That event must follow a `beforeinput`, which a page's `execCommand` does not make. A form is noted again only after such an entry. Any other text is the page's. It is offered last, with a warning, and replaces nothing that was typed. It is dropped only if it is a row of stars or looks like a digest.
- **The account** is the one that the form's own field names, or else whose password Keystead filled in there, or else a hidden `autocomplete=username` field. Any other name is a guess, and the card warns if the site has several accounts or there is no name at all.

## Options that lost

They were judged against the tester's forms by reading, and not built. There are no timings.

| Option | Why not |
|---|---|
| Read a form again only after a trusted `input`, and ignore the page's text | A site's own generator, a bank's keypad and another password manager would never bring an offer. After "type, then let the site suggest one", the wrong password would be offered unmarked |
| Note the password at every `pagehide` and `formdata` | Following any link would offer a half-typed password. Some sites build a `FormData` at each key. So an unclear tap only holds a reading, which counts if the page or its password then goes |
| Keep Chromium's service worker awake while a password is typed | It needs a timer in each frame, and a late timer still loses the login. A port to the offscreen page, which always runs, needs none |
| Make a conflict when the record is newer than the offer | The offer is made without asking the vault, which may be locked, so it has no version. The card compares with the history instead: by value, which needs no clock, and then by time |
| Bound the waiting logins by dropping the oldest | A page could then drop what the owner had sent. A site that has used its room in a tab gets no more |

## What stays a guess

Two steps whose fields have the same names, labels, placeholders and lengths look like two tries. The card keeps the last three earlier passwords under "Show the password".

## What the first version got wrong

A model tester who had not written it found three faults.

| Steps | What happened | Now |
|---|---|---|
| A field that is not plainly for the name has bob's, and the owner chooses ann | The form kept bob, with ann's password, and "Update bob" had no warning | A name that is another account's is replaced. A filled password that is sent under another name is offered with a warning |
| The hint of the field for a new password says "Must differ from your current password" | The field was taken for the old one | A hint that compares does not count |
| A form is reset, and a text field with the password's `name` asks for a code | The code replaced the password | Only a field that was never used is followed by its name |
