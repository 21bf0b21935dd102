// Stands in for libvulkan.so.1. It passes the software device off as a card. These variables say more:
//
//   LOSE_CARD    a file. Once it exists, the card is lost for good, and the file is removed.
//   CARD_MIB     the card's memory.
//   CARD_COUNT   how many such cards there are.
//   CARD_OTHERS  a file with the MiB that other programs hold of each. Without it, the driver tells no budget.
//   CARD_USED    a file to which it writes the MiB that this program holds of each.

#include <dlfcn.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { DEVICE_TYPE_WORD = 4, DISCRETE_GPU = 2, OUT_OF_MEMORY = -2, DEVICE_LOST = -4 };
enum { CARDS_MAX = 8, BLOCKS_MAX = 1 << 14, MIB = 1 << 20 };

typedef void *(*Finder)(void *, const char *);
typedef struct { char name[256]; uint32_t version; } Extension;
typedef struct { uint32_t types, type[32][2], heaps; struct { uint64_t bytes; uint32_t flags; } heap[16]; } Memory;
typedef struct { uint32_t kind; void *next; uint64_t budget[16]; } Budget;
typedef struct { uint32_t kind; Budget *next; } MemoryAndMore;

static void (*real_properties)(void *, uint32_t *);
static void (*real_memory)(void *, Memory *);
static int (*real_devices)(void *, uint32_t *, void **);
static int (*real_submit)(void *, uint32_t, const void *, uint64_t);
static int (*real_allocate)(void *, const uint64_t *, void *, uint64_t *);
static void (*real_free)(void *, uint64_t, void *);
static Finder real_device_finder;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static struct { void *device; uint64_t bytes; } cards[CARDS_MAX];
static struct { uint64_t handle, bytes; } blocks[BLOCKS_MAX];

static uint64_t number(const char *name, uint64_t otherwise) { return getenv(name) ? atol(getenv(name)) : otherwise; }

static uint64_t card_bytes(void) { return number("CARD_MIB", 2048) * MIB; }

static uint64_t budget_bytes(void) {
    unsigned long others = 0;
    FILE *file = getenv("CARD_OTHERS") ? fopen(getenv("CARD_OTHERS"), "r") : NULL;
    if (file) fscanf(file, "%lu", &others), fclose(file);
    return card_bytes() - others * MIB;
}

static void properties(void *device, uint32_t *words) {
    real_properties(device, words);
    words[DEVICE_TYPE_WORD] = DISCRETE_GPU;
}

static int devices(void *instance, uint32_t *count, void **handles) {
    uint32_t one = 1;
    *count = number("CARD_COUNT", 1);
    for (uint32_t at = 0; handles && at < *count; at++) real_devices(instance, &one, handles + at);
    return 0;
}

static void memory(void *device, Memory *it) {
    real_memory(device, it);
    it->heap[0].bytes = card_bytes();
}

static void memory_and_more(void *device, MemoryAndMore *it) { it->next->budget[0] = budget_bytes(); }

static int extensions(void *device, const char *layer, uint32_t *count, Extension *all) {
    *count = getenv("CARD_OTHERS") != NULL;
    if (all && *count) *all = (Extension){"VK_EXT_memory_budget", 1};
    return 0;
}

static int submit(void *queue, uint32_t count, const void *work, uint64_t fence) {
    static _Atomic int is_lost;
    is_lost |= getenv("LOSE_CARD") && unlink(getenv("LOSE_CARD")) == 0;
    return is_lost ? DEVICE_LOST : real_submit(queue, count, work, fence);
}

static uint64_t *used_of(void *device) {
    int at = 0;
    while (cards[at].device && cards[at].device != device) at++;
    cards[at].device = device;
    return &cards[at].bytes;
}

static void report(void) {
    FILE *file = getenv("CARD_USED") ? fopen(getenv("CARD_USED"), "w") : NULL;
    for (int at = 0; file && cards[at].device; at++) fprintf(file, "%lu ", cards[at].bytes / MIB);
    if (file) fclose(file);
}

static int allocate(void *device, const uint64_t *info, void *hooks, uint64_t *handle) {
    pthread_mutex_lock(&lock);
    uint64_t bytes = info[2], *used = used_of(device);
    int result = *used + bytes > budget_bytes() ? OUT_OF_MEMORY : real_allocate(device, info, hooks, handle), at = 0;
    while (blocks[at].handle) at++;
    if (!result) blocks[at].handle = *handle, blocks[at].bytes = bytes, *used += bytes, report();
    pthread_mutex_unlock(&lock);
    return result;
}

static void release(void *device, uint64_t handle, void *hooks) {
    pthread_mutex_lock(&lock);
    for (int at = 0; handle && at < BLOCKS_MAX; at++)
        if (blocks[at].handle == handle) *used_of(device) -= blocks[at].bytes, blocks[at].handle = 0;
    report(), real_free(device, handle, hooks);
    pthread_mutex_unlock(&lock);
}

static void *device_finder(void *device, const char *name) {
    void *found = real_device_finder(device, name);
    if (strcmp(name, "vkQueueSubmit") == 0) return real_submit = found, submit;
    if (strcmp(name, "vkAllocateMemory") == 0) return real_allocate = found, allocate;
    if (strcmp(name, "vkFreeMemory") == 0) return real_free = found, release;
    return found;
}

void *vkGetInstanceProcAddr(void *instance, const char *name) {
    void *loader = dlopen(REAL_LOADER, RTLD_NOW);
    void *found = ((Finder)dlsym(loader, "vkGetInstanceProcAddr"))(instance, name);
    if (strcmp(name, "vkEnumeratePhysicalDevices") == 0) return real_devices = found, devices;
    if (strcmp(name, "vkEnumerateDeviceExtensionProperties") == 0) return extensions;
    if (strcmp(name, "vkGetPhysicalDeviceProperties") == 0) return real_properties = found, properties;
    if (strcmp(name, "vkGetPhysicalDeviceMemoryProperties") == 0) return real_memory = found, memory;
    if (strcmp(name, "vkGetPhysicalDeviceMemoryProperties2") == 0) return memory_and_more;
    if (strcmp(name, "vkGetDeviceProcAddr") == 0) return real_device_finder = found, device_finder;
    return found;
}
