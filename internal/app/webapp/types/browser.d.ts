// What some browsers have, and tsc does not know.

interface Window {
  trustedTypes?: { createPolicy(name: string, rules: { createScriptURL(name: string): string }): { createScriptURL(name: string): string } };
}

interface Navigator {
  connection?: EventTarget;
}
