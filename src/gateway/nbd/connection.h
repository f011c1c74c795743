#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/backoff.h"
#include "gateway/export_connection.h"
#include "gateway/nbd/multi_entry_writes.h"
#include "gateway/nbd/protocol.h"

namespace walbd::nbd {

inline constexpr uint32_t kExtentDescriptorSize = 8;  // In a block status reply.

// The transmission phase of one connection. A small payload is copied between the stream and the
// volume, because a slice would pin a receive chunk. A large one passes as a slice.
class Connection final : public ExportConnection, private StreamHandler {
 public:
  // Receiving on `stream` is paused or has not started.
  Connection(const Context& context, std::unique_ptr<Stream> stream, std::string export_name,
             Features features);

  void Start() override;
  bool HasPeerClosed() const override { return stream_->HasPeerClosed(); }
  void CloseIfPeerClosed() override;
  void OnConnectionAdded() override;
  bool PollPeerProbe() override { return IsClosed() || !is_probe_needed_ || stream_->PollProbe(); }
  bool IsDraining() const override;
  bool IsRevoked() const override;
  bool CanSave() const override;
  Result<SavedConnection> Save() override;

 private:
  struct Header {
    uint16_t flags;
    Command command;
    uint64_t cookie;
    uint64_t offset;
    uint32_t size;
  };

  struct Rejection {
    ReplyError error;
    std::string message;
  };

  // A read or write that goes to the volume one part at a time, because the memory budget has no
  // room for it. No other request is outstanding meanwhile.
  struct SplitRequest {
    Header header;
    uint32_t submitted_size = 0;
    std::optional<Rejection> rejection;  // The remaining parts are skipped.

    Header GetRemainder() const {
      return {header.flags, header.command, header.cookie, header.offset + submitted_size,
              header.size - submitted_size};
    }
  };

  // A read whose reply follows those of the writes that it shows. See MultiEntryWrites.
  struct DeferredRead {
    size_t index = 0;
    BufferList data;
    std::vector<size_t> write_indexes;
  };

  enum class State : uint8_t {
    kReceiving,
    kThrottled,          // Paused until IsAtLimit and IsHeldBySuspension are false.
    kWaitingForMemory,   // Paused until GetChargedBytes has decreased.
    kProbingPeer,        // Paused until a reply has been sent. See OnConnectionAdded.
    kProbingRemotePeer,  // Paused until the stream's probe has finished.
    kDisconnecting,      // Paused for good. It closes when every reply has been sent.
  };

  Consumption OnReceive(const Buffer& data) override;
  void OnSendQueueEmpty() override;
  void OnClosed(const Error& error) override;
  void CloseTransport() override;

  bool IsHeldBySuspension() const { return IsSuspended() && !split_request_; }
  // Closes the connection and returns nothing if the header is malformed.
  std::optional<Header> ParseHeader(ByteSpan bytes);
  // The bytes that the request holds or will return.
  static uint32_t GetPayloadSize(const Header& header);
  bool ExceedsVolume(const Header& header) const;
  // Whether the request exceeds a size that may be outdated.
  bool MustWaitForSize(const Header& header);
  // Returns how many bytes of the payload may be submitted, or nothing to wait for memory.
  std::optional<uint32_t> AdmitRequest(const Header& header);
  // `admitted_size` is the result of AdmitRequest, and may cover the whole request.
  void SubmitPart(Header header, uint32_t admitted_size, Buffer payload);
  // Replies to `split_request_` if its last part has ended.
  void OnPartDone();
  void HandleRequest(const Header& header, Buffer payload);
  std::optional<Rejection> Validate(const Header& header) const;
  size_t TrackRequest(const Header& header, RequestKind kind, uint32_t memory_bytes);
  size_t TrackWrite(const Header& header, RequestKind kind, const Buffer& payload);
  // Removes the request. Returns nothing if the connection is closed.
  std::optional<Request> FinishRequest(size_t index);
  void OnReadDone(size_t index, Result<BufferList> data);
  void ReplyToRead(size_t index, Result<BufferList> data);
  void OnWriteDone(size_t index, const Status& status);
  void ReplyToWrite(size_t index, const Status& status);
  // The reply to a split request waits for its last part.
  void FailRequest(uint64_t cookie, Rejection rejection);
  // Queries the first context that `replies` lacks, or sends the reply if it has all.
  void ContinueBlockStatus(size_t index, size_t max_extent_count,
                           std::vector<std::vector<AllocationExtent>> replies);
  void ReplyToBlockStatus(size_t index, const std::vector<std::vector<AllocationExtent>>& replies);

  void SendData(BufferList data, size_t expected_size);
  void SendSimpleReply(uint64_t cookie, ReplyError error);
  // Queues the header of a reply's only chunk and `fields`. `trailing_size` bytes follow.
  void SendChunk(uint64_t cookie, ChunkType type, uint32_t trailing_size, const auto&... fields);
  void SendError(uint64_t cookie, ReplyError error, std::string_view message);

  void PauseReceive(State state);
  void OnPauseTimer();
  void PollProbe();
  void PollHangUp();

  std::unique_ptr<Stream> stream_;  // Null once closed.
  const std::string export_name_;
  const Features features_;
  const std::optional<PeerIdentity> tls_peer_;
  bool is_started_ = false;
  State state_ = State::kReceiving;
  bool is_probe_needed_ = false;  // Before the next write.
  bool is_reply_needed_ = false;  // Before the next write, if any request can cause one.
  // While this is positive, received writes may be the backlog of a connection that its client has
  // closed and replaced.
  int64_t possibly_stale_bytes_ = 0;
  // Of the next request's payload. It has a reservation, which stays while the payload arrives.
  std::optional<uint32_t> admitted_size_;
  std::optional<SplitRequest> split_request_;
  MultiEntryWrites multi_entry_writes_;
  std::vector<DeferredRead> deferred_reads_;
  std::optional<TimePoint> size_wait_time_;  // Since when MustWaitForSize has held.
  uint64_t charged_bytes_at_pause_ = 0;
  Backoff probe_poll_delay_{1ms, 256ms};
  Timer pause_timer_;
  Timer hang_up_timer_;  // Runs while receiving is paused.
};

}  // namespace walbd::nbd
