#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <span>
#include <vector>

#include "base/result.h"
#include "io/file_descriptor.h"
#include "io/receive_buffer.h"
#include "io/tls/openssl.h"

namespace walbd::tls {

// The TLS 1.3 record layer of one connection after its handshake. It belongs to no loop, and may
// move between threads.
class Session {
 public:
  explicit Session(SslPointer connection);

  // Like a non-blocking sendmsg, with one system call. Plaintext counts as sent only when all the
  // records that it was encrypted with have been, so the next call passes the same bytes again.
  ssize_t Send(const FileDescriptor& socket, std::span<const iovec> plaintext);

  // Makes one recv, and appends the plaintext of every complete record to `plaintext`, whose
  // consumer waits for `required_size` bytes. An error ends the connection.
  Status Receive(const FileDescriptor& socket, ReceiveBuffer& plaintext, size_t required_size);

 private:
  SslPointer connection_;
  ByteSpan input_;
  std::vector<uint8_t> unsent_records_;
  size_t unsent_plaintext_size_ = 0;  // The plaintext of the batch that unsent_records_ ends.
};

}  // namespace walbd::tls
