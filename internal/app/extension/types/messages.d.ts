// What the parts of the extension say to each other. Only tsc reads this file.

/**
 * A login as a form has it. The address is the frame's own word, and counts only at the origin that the browser names.
 * A form is known by the names of its password fields, since a second try often has another address.
 */
type Typed = { address: string; login: string; password: string; form: string };
/**
 * One that waits for the owner to save it. With no password, it only names the account for a later form, whose name is then guessed.
 * A rival is another password for the same name and site.
 */
type Unsaved = Typed & { id: string; tab: number; at: number; guessed: boolean; hasRival: boolean; quiet: boolean };

/** All that a site's frame can ask of opener.js. No answer depends on the vault. */
type FromSite = { ask: "fill" | "save" | "not-now" | "is-offered" } | { ask: "note"; typed: Typed };
type FromOwnPage = { ask: "start" } | { ask: "unsaved"; tab: number } | { ask: "drop"; id: string };
type ToSite = { callBack: string } | { offered: boolean };

/** Between a frame and the chooser. */
type Wants = { address: string; login: boolean; password: boolean; code: boolean; typedLogin: string; longest: number };
type Values = { login?: string; password?: string; code?: string; generated?: string };
type FromFrame = { wants: Wants } | { filled: boolean };

/** Between the extension's own pages and keeper.js. Chromium carries only JSON, so bytes go as Base64. */
type ToKeeper = { id: number; action: string; line: string } | { id: number; piece: string } | { id: number; abort: true } | { inSight: boolean };
type FromKeeper = { id: number; part: string; isFile: boolean } | { id: number; whole: boolean };

/** Package autofill explains these. */
type Choice = {
  uuid: string;
  path: string;
  login: string;
  doubt: string;
  side: string;
  has_password: boolean;
  has_code: boolean;
  saved: boolean;
  draft: boolean;
  sibling: boolean;
};
type SiteForm = { address: string; login?: string; password?: string; choice?: Choice; longest?: number };

interface Actions {
  "site-logins": [SiteForm, { list: List<Choice>; may_lack: boolean; left_out: boolean }];
  "site-fill": [SiteForm, { login: string; password: string; code: string }];
  "site-generate": [SiteForm, string];
  "site-save": [SiteForm, Nothing];
}
