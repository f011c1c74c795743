#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/stream.h"
#include "tests/sim/runtime/process.h"

namespace walbd::sim {

class Network;

// One end of a simulated connection, used only by Network. It outlives its Stream while bytes that
// it transmitted are in flight. Bytes move from `send_queue_` to `segments_` (in flight), to the
// peer's `arrived_bytes_` (its kernel buffer), to the peer's `read_bytes_` (unconsumed).
class Socket : public std::enable_shared_from_this<Socket> {
 public:
  explicit Socket(Process& process);

  static std::unique_ptr<Stream> CreateStream(std::shared_ptr<Socket> socket);
  // Gives a stream of CreateStream to another thread of its process, without a handler.
  static void MoveStream(Stream& stream, Process& target);
  static void Pair(const std::shared_ptr<Socket>& client, const std::shared_ptr<Socket>& server);

  const std::string& GetHost() const { return process_->GetHost(); }
  const std::string& GetPeerHost() const { return peer_host_; }
  bool IsOpen() const { return state_ == State::kOpen; }

  // Fails this end at once, dropping unread bytes, and the peer after the bytes in flight.
  void Reset(Error error);

 private:
  class SimulatedStream;

  enum class State : uint8_t { kOpen, kClosed, kPoweredOff };

  struct ByteQueue {
    void Append(Buffer buffer);
    // Moves the first `count` bytes to the end of `destination`.
    void MoveTo(ByteQueue& destination, size_t count);

    std::vector<Buffer> buffers;
    size_t size = 0;
  };

  struct Segment {
    TimePoint arrival_time;
    ByteQueue bytes;  // Empty in the segment that closes the connection.
  };

  void Send(Buffer data);
  void Close();
  // Stands in for the handshake, which takes no time.
  void CheckPeerRole();
  void OnKill(KillMode mode);

  void ScheduleTransmit();
  void Transmit();
  void AddSegment(ByteQueue bytes);
  void ScheduleDelivery();
  void DeliverSegment();

  void ScheduleReceive();
  void Receive();
  void CallOnReceive();
  bool CanReceive() const { return handler_ != nullptr && !is_receive_paused_; }

  Process* process_;
  Simulation& simulation_;
  Network& network_;
  State state_ = State::kOpen;
  std::weak_ptr<Socket> peer_;
  std::string peer_host_;
  std::optional<PeerIdentity> peer_identity_;
  std::optional<RoleSet> accepted_roles_;  // Set by Authenticate.
  StreamHandler* handler_ = nullptr;

  ByteQueue send_queue_;
  std::deque<Segment> segments_;
  size_t unread_sent_bytes_ = 0;  // Transmitted, and not yet read by the peer's process.
  TimePoint link_busy_until_;
  bool is_transmit_scheduled_ = false;

  ByteQueue arrived_bytes_;
  ByteQueue read_bytes_;
  size_t required_bytes_ = 1;
  std::optional<Error> close_error_;  // Reported once the arrived bytes have been read.
  bool is_receive_paused_ = false;
  bool is_receive_scheduled_ = false;
};

}  // namespace walbd::sim
