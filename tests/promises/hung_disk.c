// Preloaded ahead of machine.c, and with the same switches. While the disk hangs, so does every call that names a file
// under the folder MACHINE_DISK, every read of a file, and the log.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static volatile long never, *hangs = &never;
static const char *disk = "";

__attribute__((constructor)) static void map_switch(void) {
    int file = open(getenv("MACHINE_SWITCHES"), O_RDONLY);
    hangs = mmap(0, sizeof never, PROT_READ, MAP_SHARED, file, 0);
    disk = getenv("MACHINE_DISK");
    close(file);
}

static void at_name(const char *path) {
    while (*hangs && path && !strncmp(path, disk, strlen(disk))) usleep(10000);
}

static void at_file(int file) {
    struct stat about;
    // What /proc and /sys show has no size, and is on no disk.
    while (*hangs && !fstat(file, &about) && S_ISREG(about.st_mode) && about.st_blocks) usleep(10000);
}

#define HANG(type, name, wait, parameters, ...) \
    type hung_##name parameters __asm__(#name); \
    type hung_##name parameters { static type (*real) parameters; if (!real) real = dlsym(RTLD_NEXT, #name); wait; return real(__VA_ARGS__); }

HANG(int, open64, at_name(path), (const char *path, int flags, int mode), path, flags, mode)
HANG(int, rename, at_name(path), (const char *path, const char *to), path, to)
HANG(int, unlink, at_name(path), (const char *path), path)
HANG(int, mkdir, at_name(path), (const char *path, int mode), path, mode)
HANG(void *, opendir, at_name(path), (const char *path), path)
HANG(int, statx, at_name(path), (int from, const char *path, int flags, int mask, void *about), from, path, flags, mask, about)
HANG(ssize_t, read, at_file(file), (int file, void *bytes, size_t count), file, bytes, count)
HANG(ssize_t, write, at_file(file), (int file, const void *bytes, size_t count), file, bytes, count)
