// Package shape has only tests. They read the source of internal/vault, and keep it from falling into small parts again.
// journal/joining-the-parts.md has the reasons.
package shape
