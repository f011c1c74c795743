#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"
#include "io/file_descriptor.h"
#include "io/receive_buffer.h"
#include "io/tls/record_cipher.h"

namespace walbd::tls {

// `alert` is an AlertDescription from the peer. A refused certificate is kPermissionDenied.
Error DescribeAlert(int alert);

// The TLS 1.3 record layer of one connection after its handshake. Encryption gathers from the send
// queue and decryption writes to the receive buffer, so neither needs another copy. An idle session
// holds only its keys. It belongs to no loop, and may move between threads.
class Session {
 public:
  // AES-GCM's limit is 2^24.5 full records.
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23;

  // No record has used either secret yet.
  Session(const TrafficSecret& send_secret, const TrafficSecret& receive_secret,
          uint64_t records_per_key = kRecordsPerKey)
      : sender_(send_secret), receiver_(receive_secret), records_per_key_(records_per_key) {}

  // Like a non-blocking sendmsg, with one system call. Plaintext counts as sent only when the whole
  // batch that it was encrypted in has been, so the next call must pass the same bytes again. Empty
  // `plaintext` sends one empty record, and requires that the socket's send buffer is empty.
  ssize_t Send(const FileDescriptor& socket, std::span<const iovec> plaintext);

  // Makes one recv, and appends the data of every complete record to `plaintext`, whose consumer
  // waits for `required_size` bytes. An error ends the connection.
  Status Receive(const FileDescriptor& socket, ReceiveBuffer& plaintext, size_t required_size);

 private:
  // Encrypts a prefix of `plaintext` into this thread's scratch memory.
  ByteSpan SealBatch(std::span<const iovec> plaintext);
  // Consumes the complete records of `records`, and advances `output` past their data.
  Status OpenRecords(ByteSpan& records, uint8_t*& output);
  Status HandleHandshakeBytes(ByteSpan bytes);

  RecordCipher sender_;
  RecordCipher receiver_;
  const uint64_t records_per_key_;
  bool is_key_update_requested_ = false;

  size_t batch_plaintext_size_ = 0;  // Nonzero while a batch has unsent records.
  std::vector<uint8_t> unsent_records_;
  size_t unsent_offset_ = 0;

  std::vector<uint8_t> partial_record_;
  std::vector<uint8_t> partial_handshake_message_;
};

}  // namespace walbd::tls
