/* An LD_PRELOAD library that injects I/O errors into files under $FAULT_DIRECTORY/store.
 * A fault is active while a file with its name exists in $FAULT_DIRECTORY. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Each positive answer appends a byte to the fault's file, so that a test can observe retries. */
static bool is_fault_active(const char *fault) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s", getenv("FAULT_DIRECTORY"), fault);
    int descriptor = open(path, O_WRONLY | O_APPEND);
    if (descriptor < 0) {
        return false;
    }
    syscall(SYS_write, descriptor, "x", 1);
    close(descriptor);
    return true;
}

/* Returns whether `descriptor` is a file of the store whose name contains `pattern`. */
static bool is_store_file(int descriptor, const char *pattern) {
    char link[64], prefix[PATH_MAX], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int prefix_length = snprintf(prefix, sizeof prefix, "%s/store/", getenv("FAULT_DIRECTORY"));
    return readlink(link, path, sizeof path - 1) > 0 && strncmp(path, prefix, prefix_length) == 0 &&
           strstr(path + prefix_length, pattern) != NULL;
}

ssize_t write(int descriptor, const void *buffer, size_t length) {
    if (is_store_file(descriptor, "") && is_fault_active("disk_full")) {
        errno = ENOSPC;
        return -1;
    }
    if (is_store_file(descriptor, "") && is_fault_active("quota_exceeded")) {
        errno = EDQUOT;
        return -1;
    }
    return syscall(SYS_write, descriptor, buffer, length);
}

int statvfs(const char *path, struct statvfs *statistics) {
    int (*real_statvfs)(const char *, struct statvfs *) = dlsym(RTLD_NEXT, "statvfs");
    int result = real_statvfs(path, statistics);
    if (is_fault_active("disk_full") || is_fault_active("disk_nearly_full")) {
        statistics->f_bavail = statistics->f_bfree = 0;
    }
    if (is_fault_active("no_inodes")) {
        statistics->f_files = 1000;
        statistics->f_favail = statistics->f_ffree = 0;
    }
    return result;
}

int fdatasync(int descriptor) {
    if (is_store_file(descriptor, ".log")) {
        if (is_fault_active("crash_before_log_sync")) {
            raise(SIGKILL);
        }
        while (is_fault_active("block_log_sync")) {
            usleep(1000);
        }
    }
    if ((is_fault_active("fail_sync") && is_store_file(descriptor, "")) ||
        (is_fault_active("fail_table_sync") && is_store_file(descriptor, ".sst"))) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fdatasync, descriptor);
}
