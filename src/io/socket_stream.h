#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "io/event_loop.h"
#include "io/file_descriptor.h"
#include "io/poller.h"
#include "io/receive_buffer.h"
#include "io/send_queue.h"
#include "io/send_worker.h"
#include "io/stream.h"
#include "io/tls/authentication.h"
#include "io/uring_loop.h"

namespace walbd {

class SocketStream;

// What the sockets of one loop share.
struct SocketContext {
  SocketContext(EventLoop& event_loop, Poller& event_poller)
      : loop(event_loop), poller(event_poller) {}

  // Gives each stream with queued bytes one sendmsg. Streams that the callbacks write to wait for
  // the next call. With a `worker`, that makes the small encrypted sends.
  void FlushStreams(SendWorker* worker);

  EventLoop& loop;
  Poller& poller;
  BufferArena receive_arena;
  std::vector<Buffer> free_send_chunks;
  std::vector<SocketStream*> streams_to_flush;  // Null where a stream was destroyed.
  SocketStream* receiving_stream = nullptr;     // Set while it exists and is in its OnReceive.
};

// A Stream on a non-blocking socket. It makes at most one recv per iteration. The kernel holds no
// reference to its memory or its socket between system calls.
class SocketStream final : public Stream {
 public:
  // The stream starts with one call of Adopt or Connect.
  explicit SocketStream(SocketContext& context);
  ~SocketStream() override;

  void Adopt(DetachedStream detached);
  void Connect(const std::string& address);
  // The stream can only be destroyed afterwards.
  Result<DetachedStream> Detach();

  void SetHandler(StreamHandler* handler) override;
  void Send(Buffer data) override;
  uint8_t* AllocateSendBytes(size_t size) override;
  size_t GetQueuedBytes() const override { return CanSend() ? send_queue_.GetSize() : 0; }
  void SetReceivePaused(bool paused) override;
  bool HasPeerClosed() const override;
  bool PollPeerHangUp() override;
  bool IsUnixSocket() const override;
  std::optional<PeerIdentity> GetTlsPeer() const override {
    return tls_session_ ? std::optional(peer_) : std::nullopt;
  }
  bool StartProbe() override;
  bool PollProbe() override;
  void Authenticate(const AuthenticationOptions& options) override;
  const PeerIdentity& GetPeerIdentity() const override { return peer_; }
  uint32_t GetPeerProcessId() const override;

 private:
  friend struct SocketContext;

  bool CanSend() const { return !error_; }
  bool CanReceive() const { return handler_ != nullptr && !is_receive_paused_; }
  bool HasReceivedCloseNotify() const {
    return tls_session_ && tls_session_->HasReceivedCloseNotify();
  }

  bool HasUndeliveredBytes() const;
  void SendEmptyRecord();

  Task<> RunConnect(std::string address);
  // Runs the handshake that Authenticate has requested, if any, and then starts using `socket`.
  Task<> Establish(FileDescriptor socket);
  void OnEvents(uint32_t events);
  void UpdateEvents();
  void ScheduleFlush();
  void Flush(SendWorker* worker);
  // Precedes any other send on the socket, and its closing. A later Flush repeats a failed send.
  void FinishSendJob();
  void Receive();
  void ReadSocket();
  // Brings the handler and the poller up to date with the state. It may destroy the stream.
  void NotifyHandler();
  // Closes the socket. OnClosed follows once the handler has seen the bytes already received.
  void Close(Error error);

  SocketContext& context_;
  FileDescriptor socket_;  // Invalid while connecting or authenticating, and after Close.
  std::unique_ptr<tls::Session> tls_session_;  // Null unless `socket_` is valid and encrypted.
  std::unique_ptr<tls::AuthenticationRequest> authentication_;  // Set until the handshake starts.
  PeerIdentity peer_;
  Poller::Registration registration_;
  StreamHandler* handler_ = nullptr;
  // Set by the first failure. After a failed send the socket stays open until it has been read.
  std::optional<Error> error_;
  bool has_reported_error_ = false;

  SendQueue send_queue_;
  // It sends the front of `send_queue_`. The stream stays scheduled for a flush meanwhile.
  std::shared_ptr<SendJob> send_job_;
  size_t send_job_plaintext_size_ = 0;
  std::optional<size_t> flush_index_;
  bool is_waiting_for_space_ = false;
  bool is_hang_up_probe_sent_ = false;
  bool is_probe_sent_ = false;

  ReceiveBuffer receive_buffer_;
  size_t required_size_ = 1;
  bool is_receive_paused_ = false;

  Timer notification_timer_;
  TaskGroup connect_task_;
};

}  // namespace walbd
