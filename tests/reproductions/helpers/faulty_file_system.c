#define _GNU_SOURCE
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static int directory;
static int get_result(long result) { return result < 0 ? -errno : result; }
static int has_marker(const char* name) { return faccessat(directory, name, F_OK, 0) == 0; }
static int get_attributes(const char* path, struct stat* status, struct fuse_file_info* file) {
  return get_result(fstatat(directory, path + 1, status, AT_EMPTY_PATH));
}
static int open_file(const char* path, struct fuse_file_info* file) {
  int descriptor = openat(directory, path + 1, O_RDWR | O_CREAT, 0600);
  file->fh = descriptor;
  return descriptor < 0 ? -errno : 0;
}
static int create_file(const char* path, mode_t mode, struct fuse_file_info* file) {
  return open_file(path, file);
}
static int close_file(const char* path, struct fuse_file_info* file) { return close(file->fh); }
static int truncate_file(const char* path, off_t size, struct fuse_file_info* file) {
  return get_result(ftruncate(file->fh, size));
}
static int read_file(const char* path, char* data, size_t size, off_t offset,
                     struct fuse_file_info* file) {
  for (off_t block_offset = offset; block_offset < offset + size; block_offset += 4096) {
    char name[64];
    snprintf(name, sizeof(name), "fail-read-%lld", (long long)block_offset);
    if (has_marker(name)) return -EIO;
  }
  return has_marker("fail-reads") ? -EIO : get_result(pread(file->fh, data, size, offset));
}
static int write_file(const char* path, const char* data, size_t size, off_t offset,
                      struct fuse_file_info* file) {
  while (has_marker("hang-writes")) usleep(10000);
  if (has_marker("slow")) usleep(10000);
  int result = get_result(pwrite(file->fh, data, size, offset));
  return result >= 0 && result < size ? -ENOSPC
                                      : result;  // FUSE would report a short direct write as EIO.
}
static int sync_file(const char* path, int is_data_only, struct fuse_file_info* file) {
  return has_marker("fail-syncs") ? -EIO : get_result(fsync(file->fh));
}
static int allocate_range(const char* path, int mode, off_t offset, off_t size,
                          struct fuse_file_info* file) {
  return get_result(fallocate(file->fh, mode, offset, size));
}
int main(int argc, char** argv) {
  struct fuse_operations operations = {.getattr = get_attributes,
                                       .open = open_file,
                                       .create = create_file,
                                       .release = close_file,
                                       .truncate = truncate_file,
                                       .read = read_file,
                                       .write = write_file,
                                       .fsync = sync_file,
                                       .fallocate = allocate_range};
  directory = open(argv[argc - 1], O_DIRECTORY);
  return fuse_main(argc - 1, argv, &operations, NULL);
}
