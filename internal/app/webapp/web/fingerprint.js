// Unlocking by fingerprint or face. The library's unlock key is kept sealed, under a secret that an authenticator
// gives only after it has checked the owner (WebAuthn's PRF). No server checks anything, so the challenges are only random.

import { call, hasCode } from "./api.js";
import { ask, button, toast } from "./controls.js";
import { p } from "./dom.js";
import { relyingParty } from "./where.js";

/** @typedef {{id: number[], salt: number[], iv: number[], sealed: number[]}} Kept */

const item = "unlock key";

/** @param {number} size */
const random = (size) => crypto.getRandomValues(new Uint8Array(size));

/** @param {unknown} error */
const reworded = (error) =>
  Promise.reject(error instanceof DOMException && error.name === "NotAllowedError" ? new Error("that check was cancelled, or did not pass") : error);

const unable = () => new Error("this browser cannot protect a key by fingerprint or face. The passphrase still unlocks the vault");

/** @param {Credential | null} credential */
const prfOf = (credential) => (credential instanceof PublicKeyCredential ? credential.getClientExtensionResults().prf : undefined);

/** @param {BufferSource} id @param {BufferSource} salt */
async function askSecret(id, salt) {
  /** @type {PublicKeyCredentialRequestOptions} */
  const publicKey = {
    challenge: random(32),
    rpId: relyingParty,
    allowCredentials: [{ type: "public-key", id }],
    userVerification: "required",
    extensions: { prf: { eval: { first: salt } } },
  };
  return prfOf(await navigator.credentials.get({ publicKey }).catch(reworded))?.results?.first;
}

/** @param {BufferSource | undefined} secret */
async function sealingKey(secret) {
  if (!secret) throw unable();
  const derivation = { name: "HKDF", hash: "SHA-256", salt: new Uint8Array(), info: new TextEncoder().encode("keystead v1 unlock key") };
  const base = await crypto.subtle.importKey("raw", secret, "HKDF", false, ["deriveKey"]);
  return crypto.subtle.deriveKey(derivation, base, { name: "AES-GCM", length: 256 }, false, ["encrypt", "decrypt"]);
}

/** @param {string} passphrase */
async function enrol(passphrase) {
  if (!window.PublicKeyCredential) throw unable();
  const unlockKey = await call("new-unlock-key", {}, { passphrase }); // first, so that a wrong passphrase leaves no passkey behind
  localStorage.removeItem(item);
  const [salt, iv] = [random(32), random(12)];
  /** @type {PublicKeyCredentialCreationOptions} */
  const publicKey = {
    challenge: random(32),
    rp: { id: relyingParty, name: "Keystead" },
    // Passkeys may sync, and one with the same ID would replace another phone's.
    user: { id: random(16), name: "Unlock Keystead", displayName: "Unlock Keystead" },
    pubKeyCredParams: [-7, -257].map((alg) => ({ type: "public-key", alg })),
    authenticatorSelection: { authenticatorAttachment: "platform", residentKey: "preferred", userVerification: "required" },
    extensions: { prf: { eval: { first: salt } } },
  };
  const made = await navigator.credentials.create({ publicKey }).catch(reworded);
  if (!(made instanceof PublicKeyCredential) || !prfOf(made)?.enabled) throw unable();
  // Only a later check shows that the secret can be had again. Some browsers give it only at the making.
  const key = await sealingKey(await askSecret(made.rawId, salt));
  const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, new TextEncoder().encode(unlockKey));
  /** @type {Kept} */
  const kept = { id: [...new Uint8Array(made.rawId)], salt: [...salt], iv: [...iv], sealed: [...new Uint8Array(sealed)] };
  localStorage.setItem(item, JSON.stringify(kept));
  toast("Your fingerprint or face now unlocks this device.");
}

export const hasFingerprint = () => localStorage.getItem(item) !== null;

export async function unlockByFingerprint() {
  /** @type {Kept} */
  const { id, salt, iv, sealed } = JSON.parse(localStorage.getItem(item) ?? "");
  const key = await sealingKey(await askSecret(Uint8Array.from(id), Uint8Array.from(salt)));
  const unlockKey = await crypto.subtle
    .decrypt({ name: "AES-GCM", iv: Uint8Array.from(iv) }, key, Uint8Array.from(sealed))
    .catch(() => Promise.reject(new Error("that did not open the key. Use the passphrase")));
  await call("unlock-by-key", new TextDecoder().decode(unlockKey)).catch((error) => {
    if (!hasCode(error, "passphrase")) throw error;
    localStorage.removeItem(item);
    throw new Error("this device has had new keys since. Use the passphrase, and set this up again under Tools");
  });
}

export function chooseFingerprint() {
  async function turnOff() {
    await call("remove-unlock-key", {});
    localStorage.removeItem(item);
    box.close();
    toast("Only the passphrase unlocks this device now.");
  }
  const box = ask("Unlock by fingerprint or face?", {
    body: p("Whoever can unlock this phone, even by its PIN, can then open the vault. Pairing, removing and exporting still need the passphrase."),
    guarded: true,
    submit: "Set it up",
    run: ({ passphrase }) => enrol(passphrase),
    others: hasFingerprint() && button("Turn it off", turnOff),
  });
}
