// Usage: kernel_nbd_client SOCKET EXPORT CONNECTION_COUNT
// Connects /dev/nbd0 to an export with the kernel's default timeout, and runs until it disconnects.
#include <assert.h>
#include <endian.h>
#include <fcntl.h>
#include <linux/nbd.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

static void add_connection(int device, const char* socket_path, const char* export_name) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  strncpy(address.sun_path, socket_path, sizeof(address.sun_path) - 1);
  int connection = socket(AF_UNIX, SOCK_STREAM, 0);
  assert(connect(connection, (struct sockaddr*)&address, sizeof(address)) == 0);
  char greeting[18];
  assert(recv(connection, greeting, sizeof(greeting), MSG_WAITALL) == sizeof(greeting));
  // The flags FIXED_NEWSTYLE and NO_ZEROES, then NBD_OPT_EXPORT_NAME.
  assert(write(connection, "\0\0\0\3IHAVEOPT\0\0\0\1", 16) == 16);
  uint32_t name_length = htobe32(strlen(export_name));
  assert(write(connection, &name_length, 4) == 4);
  assert(write(connection, export_name, strlen(export_name)) > 0);
  struct __attribute__((packed)) {
    uint64_t size;
    uint16_t flags;
  } reply;
  assert(recv(connection, &reply, sizeof(reply), MSG_WAITALL) == sizeof(reply));
  assert(ioctl(device, NBD_SET_SOCK, connection) == 0);
  assert(ioctl(device, NBD_SET_SIZE, be64toh(reply.size)) == 0);
  assert(ioctl(device, NBD_SET_FLAGS, be16toh(reply.flags)) == 0);
}

int main(int argc, char** argv) {
  assert(argc == 4);
  int device = open("/dev/nbd0", O_RDWR);
  for (int index = 0; index < atoi(argv[3]); ++index) add_connection(device, argv[1], argv[2]);
  return ioctl(device, NBD_DO_IT) != 0;
}
