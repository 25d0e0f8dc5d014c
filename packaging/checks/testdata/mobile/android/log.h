// Stands in for Android's log, so that gobind's glue builds for a desktop JVM.
#include <stdio.h>
#define __android_log_print(priority, tag, ...) (fprintf(stderr, __VA_ARGS__), fputc('\n', stderr))
