// site.go puts these before sw.js.
declare const version: string;
/** The hash of each file, as a request's integrity. */
declare const files: Record<string, string>;
