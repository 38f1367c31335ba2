/*
 * Preloaded into a node, this fails, blocks or falsifies its reads or writes of some files.
 * FaultyFiles.java sets the rule in the file that $FAULTY_FILES names, while the node runs.
 * Mapped memory and copies inside the kernel are out of its reach.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

enum effect { NONE, FAILED, STUCK, FLIPPED };
enum call { READ, WRITE };

static struct rule {
  _Atomic int64_t effect, hits, draws;
  int64_t call, one_in;
  char pattern[PATH_MAX];
} *rule;

#define REAL(name) ({ static __typeof__(name) *real; real ?: (real = dlsym(RTLD_NEXT, #name)); })

__attribute__((constructor)) static void map_rule(void) {
  int fd = open(getenv("FAULTY_FILES"), O_RDWR);
  rule = mmap(NULL, sizeof *rule, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (rule == MAP_FAILED) abort();
  close(fd);
}

/* Hashes a counter that starts at the rule's seed. */
static uint64_t draw(void) {
  uint64_t n = rule->draws++ * 0x9e3779b97f4a7c15;
  return (n ^ n >> 29) * 0xbf58476d1ce4e5b9 >> 24;
}

static int matches(int fd) {
  char link[32], path[PATH_MAX];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t length = readlink(link, path, sizeof path - 1);
  path[length < 0 ? 0 : length] = 0;
  return fnmatch(rule->pattern, path, FNM_EXTMATCH) == 0;
}

/* What happens to this call. A stuck one goes on unharmed once the rule ends. */
static enum effect strike(int fd, enum call call) {
  enum effect effect = rule ? rule->effect : NONE;
  if (effect == NONE || rule->call != call || !matches(fd) || draw() % rule->one_in) return NONE;
  if (effect != FLIPPED) rule->hits++;
  while (effect == STUCK && rule->effect == STUCK) usleep(10000);
  errno = EIO;
  return effect;
}

static void flip(char *bytes, size_t length) {
  bytes[draw() % length] ^= 1 << draw() % 8;
  rule->hits++;
}

/* A negative offset stands for the file's position. */
static ssize_t get(enum effect effect, int fd, void *bytes, size_t length, off64_t at) {
  if (effect == FAILED) return -1;
  ssize_t got = at < 0 ? REAL(read)(fd, bytes, length) : REAL(pread64)(fd, bytes, length, at);
  if (effect == FLIPPED && got > 0) flip(bytes, got);
  return got;
}

static ssize_t put(enum effect effect, int fd, const void *bytes, size_t length, off64_t at) {
  if (effect == FAILED) return -1;
  char *copy = effect == FLIPPED && length > 0 ? malloc(length) : NULL;
  if (copy) {
    bytes = memcpy(copy, bytes, length);
    flip(copy, length);
  }
  ssize_t done = at < 0 ? REAL(write)(fd, bytes, length) : REAL(pwrite64)(fd, bytes, length, at);
  free(copy);
  return done;
}

ssize_t read(int fd, void *bytes, size_t length) {
  return get(strike(fd, READ), fd, bytes, length, -1);
}

ssize_t pread64(int fd, void *bytes, size_t length, off64_t at) {
  return get(strike(fd, READ), fd, bytes, length, at);
}

ssize_t write(int fd, const void *bytes, size_t length) {
  return put(strike(fd, WRITE), fd, bytes, length, -1);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t at) {
  return put(strike(fd, WRITE), fd, bytes, length, at);
}

/* A struck call moves only its first part, which its caller must expect anyway. */
ssize_t readv(int fd, const struct iovec *parts, int count) {
  enum effect effect = strike(fd, READ);
  return effect ? get(effect, fd, parts->iov_base, parts->iov_len, -1) : REAL(readv)(fd, parts, count);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
  enum effect effect = strike(fd, WRITE);
  return effect ? put(effect, fd, parts->iov_base, parts->iov_len, -1) : REAL(writev)(fd, parts, count);
}

int fsync(int fd) { return strike(fd, WRITE) == FAILED ? -1 : REAL(fsync)(fd); }

int fdatasync(int fd) { return strike(fd, WRITE) == FAILED ? -1 : REAL(fdatasync)(fd); }
