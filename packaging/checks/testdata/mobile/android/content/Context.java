package android.content;

/** Stands in for the one class of Android's that gobind's glue names. */
public class Context {}
