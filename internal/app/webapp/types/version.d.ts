// site.go writes version.js.
export const version: string;
