// Whether a backup is called for. Only a browser that is a device itself ever needs one, and it has another file in this one's place.

/** @param {Overview} o */
export const needsBackup = (o) => o.needs_backup;

/** Reports whether the owner must be asked if he has the file. @param {Overview} _o */
export const doubtBackup = (_o) => false;

export function confirmBackup() {}
