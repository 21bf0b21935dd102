// Stands in for libvulkan.so.1. It passes the software device off as a card, and loses that card for good
// once the file that LOSE_CARD names exists. It then removes the file.

#include <dlfcn.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { DEVICE_TYPE_WORD = 4, DISCRETE_GPU = 2, DEVICE_LOST = -4 };

typedef void *(*Finder)(void *, const char *);

static void (*real_properties)(void *, uint32_t *);
static int (*real_submit)(void *, uint32_t, const void *, uint64_t);
static Finder real_device_finder;

static void properties(void *device, uint32_t *words) {
    real_properties(device, words);
    words[DEVICE_TYPE_WORD] = DISCRETE_GPU;
}

static int submit(void *queue, uint32_t count, const void *work, uint64_t fence) {
    static _Atomic int is_lost;
    is_lost |= unlink(getenv("LOSE_CARD")) == 0;
    return is_lost ? DEVICE_LOST : real_submit(queue, count, work, fence);
}

static void *device_finder(void *device, const char *name) {
    void *found = real_device_finder(device, name);
    if (strcmp(name, "vkQueueSubmit") == 0) return real_submit = found, submit;
    return found;
}

void *vkGetInstanceProcAddr(void *instance, const char *name) {
    void *loader = dlopen(REAL_LOADER, RTLD_NOW);
    void *found = ((Finder)dlsym(loader, "vkGetInstanceProcAddr"))(instance, name);
    if (strcmp(name, "vkGetPhysicalDeviceProperties") == 0) return real_properties = found, properties;
    if (strcmp(name, "vkGetDeviceProcAddr") == 0) return real_device_finder = found, device_finder;
    return found;
}
