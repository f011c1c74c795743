#define _GNU_SOURCE
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <unistd.h>
static int directory, bad_offset_descriptor;
static int get_result(long result) { return result < 0 ? -errno : result; }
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
  off_t bad_offset;
  if (pread(bad_offset_descriptor, &bad_offset, 8, 0) == 8 && bad_offset >= offset &&
      bad_offset < offset + size)
    return -EIO;
  return get_result(pread(file->fh, data, size, offset));
}
static int write_file(const char* path, const char* data, size_t size, off_t offset,
                      struct fuse_file_info* file) {
  return get_result(pwrite(file->fh, data, size, offset));
}
static int sync_file(const char* path, int is_data_only, struct fuse_file_info* file) {
  return get_result(fsync(file->fh));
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
  bad_offset_descriptor = openat(directory, "bad-offset", O_RDONLY | O_CREAT, 0600);
  return fuse_main(argc - 1, argv, &operations, NULL);
}
