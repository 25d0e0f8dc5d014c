// A generated password is in the vault before the editor shows it. The owner may give it to a site at once, and a phone may end
// the page while he does.

import { call, hasCode } from "./api.js";

/** With this folder and rule, package autofill takes it for a draft, as it does the extension's. */
const [folder, rule] = ["generated", { "fill rule": "on-request forms-only" }];

/** Keeps what one editor generates, in one record. @param {() => string} title that of the record which is being edited */
export function draft(title) {
  /** @type {VaultRecord | undefined} */
  let kept;

  /** @param {string} password */
  async function add(password) {
    const first = `${folder}/${[...title().replaceAll("/", " ")].slice(0, 60).join("").trim() || "New record"}`;
    for (let [n, path] = [2, first]; ; path = `${first} (${n++})`) {
      try {
        await call("save", { path, id: "", base: "", set: { password, ...rule }, unset: [], seen: {} });
        return path;
      } catch (error) {
        if (!hasCode(error, "exists")) throw error;
      }
    }
  }

  /** @param {string} password */
  async function keep(password) {
    if (kept) await call("save", { path: kept.path, id: kept.id, base: kept.version, set: { password }, unset: [], seen: {} });
    kept = await call("record", { path: kept?.path ?? (await add(password)), id: kept?.id ?? "", history: false });
  }

  /** Moves it to the trash, and reports whether there was one to move. One that is left does no harm. */
  const drop = async () => !!kept && !!(await call("delete-version", kept.version).catch(() => false));

  return { keep, drop };
}
