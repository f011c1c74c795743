#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "io/file_descriptor.h"
#include "io/receive_buffer.h"
#include "io/tls/record_cipher.h"

namespace walbd::tls {

// `alert` is an AlertDescription from the peer. A refused certificate is kPermissionDenied.
Error DescribeAlert(int alert);

struct SessionOptions {
  bool is_server = false;
  // Of a record that is sent. A client can lower it with max_fragment_length (RFC 6066).
  size_t max_content_size = kMaxContentSize;
  uint64_t records_per_key = uint64_t{1} << 23;  // AES-GCM's limit is 2^24.5 full records.
};

// The state of a client's Session, with its secrets. It must not leave the process.
struct SavedClientSession {
  TrafficSecret send_secret{};
  TrafficSecret receive_secret{};
  uint64_t sent_record_count = 0;
  uint64_t received_record_count = 0;
  std::vector<uint8_t> partial_record;

  static void VisitFields(auto& self, auto& visit) {
    for (auto& byte : self.send_secret) visit(byte);
    for (auto& byte : self.receive_secret) visit(byte);
    visit(self.sent_record_count, self.received_record_count, self.partial_record);
  }
};

// The TLS 1.3 record layer of one connection after its handshake. Encryption gathers from the send
// queue, and decryption writes to the receive buffer. An idle session holds only its keys. It
// belongs to no loop, and may move between threads.
class Session {
 public:
  // No record has used either secret yet.
  Session(const TrafficSecret& send_secret, const TrafficSecret& receive_secret,
          const SessionOptions& options = {})
      : sender_(send_secret), receiver_(receive_secret), options_(options) {}
  // A second session from the same `saved` would repeat its nonces.
  explicit Session(SavedClientSession saved)
      : sender_(saved.send_secret, saved.sent_record_count),
        receiver_(saved.receive_secret, saved.received_record_count),
        partial_record_(std::move(saved.partial_record)) {}

  // Ends a client's session, for another to continue. Returns nothing in the middle of a batch, a
  // handshake message or a key update, and after close_notify.
  static std::optional<SavedClientSession> SaveClient(std::unique_ptr<Session> session);

  // Like a non-blocking sendmsg, with one system call. Plaintext counts as sent only when the whole
  // batch that it was encrypted in has been, so the next call must pass the same bytes again. Empty
  // `plaintext` sends one empty record, and requires that the socket's send buffer is empty.
  ssize_t Send(const FileDescriptor& socket, std::span<const iovec> plaintext);

  // Whether the socket has not accepted all records of the last batch.
  bool HasUnsentRecords() const { return !unsent_records_.empty(); }
  // The parts of Send before and after its system call, which the caller makes. Seal requires that
  // there are no unsent records. Its result is valid until RecordSentBytes, and only Receive may
  // be called in between. RecordSentBytes returns the plaintext that now counts as sent.
  ByteSpan Seal(std::span<const iovec> plaintext);
  size_t RecordSentBytes(size_t sent_size);

  // Makes one recv, and appends the data of every complete record to `plaintext`, whose consumer
  // waits for `required_size` bytes. An error ends the connection.
  Status Receive(const FileDescriptor& socket, ReceiveBuffer& plaintext, size_t required_size);
  // True once Receive has failed because the peer sent close_notify. Send still works.
  bool HasReceivedCloseNotify() const { return has_received_close_notify_; }

  // The last call before `socket` is closed. Sends close_notify, or the alert for the protocol
  // error that Receive returned. It does not wait: a peer that has stopped reading gets no alert.
  void SendClosingAlert(const FileDescriptor& socket);

 private:
  static constexpr uint8_t kCloseNotify = 0;

  uint8_t* SealMessage(ContentType type, std::span<uint8_t> message, uint8_t* output);
  // Encrypts a prefix of `plaintext` into this thread's scratch memory.
  ByteSpan SealBatch(std::span<const iovec> plaintext);
  // Consumes the complete records of `records`, and advances `output` past their data.
  Status OpenRecords(ByteSpan& records, uint8_t*& output);
  Status HandleHandshakeBytes(ByteSpan bytes);
  Status HandleKeyUpdate(ByteSpan body);
  std::unexpected<Error> HandleAlert(ByteSpan alert);
  std::unexpected<Error> FailWithAlert(uint8_t alert, std::string_view cause);

  RecordCipher sender_;
  RecordCipher receiver_;
  const SessionOptions options_{};
  bool is_key_update_requested_ = false;
  bool has_received_close_notify_ = false;
  std::optional<uint8_t> closing_alert_ = kCloseNotify;  // Empty after the peer's error alert.

  size_t batch_plaintext_size_ = 0;  // Of the batch that `unsent_records_` belongs to.
  std::vector<uint8_t> unsent_records_;
  size_t unsent_offset_ = 0;

  std::vector<uint8_t> partial_record_;
  std::vector<uint8_t> partial_handshake_message_;
};

}  // namespace walbd::tls
