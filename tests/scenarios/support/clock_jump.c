// An LD_PRELOAD library. While the file CLOCK_JUMP_FILE exists, the system time is CLOCK_JUMP_S ahead. With
// CLOCK_JUMP_IS_SUSPENSION, so is the boot time, as after a suspension of the machine.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*read_clock)(clockid_t, struct timespec *);
    if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int is_affected = clock == CLOCK_REALTIME || (clock == CLOCK_BOOTTIME && getenv("CLOCK_JUMP_IS_SUSPENSION"));
    int status = read_clock(clock, time);
    if (is_affected && !access(getenv("CLOCK_JUMP_FILE"), F_OK)) time->tv_sec += atoi(getenv("CLOCK_JUMP_S"));
    return status;
}
