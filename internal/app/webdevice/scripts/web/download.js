// A page cannot tell whether the browser has saved a download. So a backup ends the call for one only once the owner has the file.

const key = "backup not seen";

/** @param {Overview} o */
const isInBrowsersOnly = (o) => o.devices.every((d) => d.browser || d.state !== "paired");

/** @param {Overview} o */
export const needsBackup = (o) => o.needs_backup || (isInBrowsersOnly(o) && !!localStorage.getItem(key));

/** It must come before the backup, which the device counts at once. Reports whether the owner must be asked. @param {Overview} o */
export function doubtBackup(o) {
  if (needsBackup(o)) localStorage.setItem(key, "yes");
  return needsBackup(o);
}

export const confirmBackup = () => localStorage.removeItem(key);
