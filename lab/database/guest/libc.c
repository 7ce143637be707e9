// As much of a C library as Debian's build of SQLite needs for a database in memory.

#include <stddef.h>

#include "board.h"

// Memory and strings.

typedef char Vector __attribute__((vector_size(16), aligned(1)));
enum { kStringInstructionBytes = 1024 };  // From this length on they beat a loop.

void* memmove(void* to, const void* from, size_t size) {
  char* out = to;
  const char* in = from;
  if ((uintptr_t)(out - in) < size) {
    for (; size >= 16; size -= 16) *(Vector*)(out + size - 16) = *(const Vector*)(in + size - 16);
    while (size--) out[size] = in[size];
  } else if (size >= kStringInstructionBytes && (uintptr_t)(in - out) >= size) {
    __asm__ volatile("rep movsb" : "+D"(out), "+S"(in), "+c"(size) : : "memory");
  } else {
    for (; size >= 16; size -= 16, out += 16, in += 16) *(Vector*)out = *(const Vector*)in;
    while (size--) *out++ = *in++;
  }
  return to;
}

void* memset(void* to, int byte, size_t size) {
  char* out = to;
  if (size >= kStringInstructionBytes) {
    __asm__ volatile("rep stosb" : "+D"(out), "+c"(size) : "a"(byte) : "memory");
  }
  for (; size >= 16; size -= 16, out += 16) *(Vector*)out = (Vector){0} + (char)byte;
  while (size--) *out++ = (char)byte;
  return to;
}

void* memcpy(void*, const void*, size_t) __attribute__((alias("memmove")));
void* __memcpy_chk(void*, const void*, size_t) __attribute__((alias("memmove")));
void* __memmove_chk(void*, const void*, size_t) __attribute__((alias("memmove")));
void* __memset_chk(void*, int, size_t) __attribute__((alias("memset")));

int memcmp(const void* left, const void* right, size_t size) {
  for (const unsigned char *a = left, *b = right; size--; ++a, ++b) {
    if (*a != *b) return *a - *b;
  }
  return 0;
}

void* memchr(const void* memory, int byte, size_t size) {
  for (const char* at = memory; size--; ++at) {
    if (*at == (char)byte) return (char*)at;
  }
  return NULL;
}

int strncmp(const char* a, const char* b, size_t size) {
  for (; size && *a && *a == *b; --size) ++a, ++b;
  return size ? (unsigned char)*a - (unsigned char)*b : 0;
}

int strcmp(const char* a, const char* b) { return strncmp(a, b, SIZE_MAX); }

char* strchrnul(const char* text, int letter) {
  while (*text && *text != (char)letter) ++text;
  return (char*)text;
}

char* strchr(const char* text, int letter) {
  char* at = strchrnul(text, letter);
  return *at == (char)letter ? at : NULL;
}

size_t strlen(const char* text) { return strchrnul(text, 0) - text; }

size_t strspn(const char* text, const char* letters) {
  size_t length = 0;
  while (*strchrnul(letters, text[length])) ++length;
  return length;
}

size_t strcspn(const char* text, const char* stops) {
  size_t length = 0;
  while (text[length] && !*strchrnul(stops, text[length])) ++length;
  return length;
}

char* strrchr(const char* text, int letter) {
  for (size_t at = strlen(text) + 1; at--;) {
    if (text[at] == (char)letter) return (char*)text + at;
  }
  return NULL;
}

// Each vCPU has a heap of its own, with a free list for each size.

enum { kGrain = 64, kSizes = 8192, kStackBytes = 256 << 10 };

struct Block {
  size_t grains;
  struct Block* next_free;
};

struct Heap {
  size_t used;
  struct Block* free[kSizes];
  _Alignas(kGrain) char bytes[ARENA_BYTES - sizeof(struct Arena) - kStackBytes - 8 * kSizes];
};

static struct Heap* heap(void) { return (struct Heap*)(arena() + 1); }

void* malloc(size_t size) {
  struct Heap* mine = heap();
  size_t grains = (sizeof(struct Block) + size + kGrain - 1) / kGrain;
  if (grains >= kSizes) return NULL;
  struct Block* block = mine->free[grains];
  if (block) {
    mine->free[grains] = block->next_free;
    return block + 1;
  }
  if (mine->used + grains * kGrain > sizeof mine->bytes) return NULL;
  block = (struct Block*)(mine->bytes + mine->used);
  mine->used += grains * kGrain;
  block->grains = grains;
  return block + 1;
}

void free(void* memory) {
  if (!memory) return;
  struct Block* block = (struct Block*)memory - 1;
  block->next_free = heap()->free[block->grains];
  heap()->free[block->grains] = block;
}

void* realloc(void* memory, size_t size) {
  size_t held = ((struct Block*)memory - 1)->grains * kGrain - sizeof(struct Block);
  if (size <= held) return memory;
  void* larger = malloc(size);
  if (larger) {
    memcpy(larger, memory, held);
    free(memory);
  }
  return larger;
}

// Every mutex is a recursive spinlock. The vCPUs share no database, so they hardly ever take one.

struct Mutex {
  uintptr_t owner;
  size_t depth;
};

int pthread_mutex_trylock(struct Mutex* mutex) {
  uintptr_t me = (uintptr_t)arena();
  uintptr_t owner = __sync_val_compare_and_swap(&mutex->owner, 0, me);
  if (owner && owner != me) return 1;
  ++mutex->depth;
  return 0;
}

int pthread_mutex_lock(struct Mutex* mutex) {
  while (pthread_mutex_trylock(mutex)) __builtin_ia32_pause();
  return 0;
}

int pthread_mutex_unlock(struct Mutex* mutex) {
  if (--mutex->depth == 0) __atomic_store_n(&mutex->owner, 0, __ATOMIC_RELEASE);
  return 0;
}

#define RETURNS(value, name) \
  long name(void) { return value; }

// SQLite zeroes a mutex itself.
RETURNS(0, pthread_mutex_init)
RETURNS(0, pthread_mutex_destroy)
RETURNS(0, pthread_mutexattr_init)
RETURNS(0, pthread_mutexattr_settype)
RETURNS(0, pthread_mutexattr_destroy)

// These replace SQLite's unlock-notify, which takes one global mutex at every commit.
RETURNS(0, sqlite3ConnectionBlocked)
RETURNS(0, sqlite3ConnectionUnlocked)
RETURNS(0, sqlite3ConnectionClosed)
RETURNS(0, sqlite3_unlock_notify)

// There is no operating system.
RETURNS(0, getenv)
RETURNS(1, getpid)
RETURNS(0, time)
RETURNS(-1, open64)
RETURNS(4096, sysconf)

int* __errno_location(void) {
  static int error;
  return &error;
}
